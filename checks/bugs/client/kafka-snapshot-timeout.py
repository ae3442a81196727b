# resources: cpus=1 memory_gb=3 seconds=135

"""The Kafka example must start on a store whose first scan takes more than a minute."""
from concurrent.futures import ThreadPoolExecutor
import re, time

from checks.harness.kafka import KafkaExample
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

BATCH_KEY_COUNT = 10_000


def load_accounts(port, first_index):
    connection = Connection(port)
    arguments = [word for index in range(first_index, first_index + BATCH_KEY_COUNT) for word in (f"account:{index}", 100)]
    for _ in range(50):
        if connection.call("MSET", *arguments) == "OK":
            return
        time.sleep(0.2)
    raise RuntimeError(f"cannot load the accounts from {first_index}")


def check():
    account_count = 100_000 if IS_CONTROL else 600_000
    with LocalCluster("--zone-rtt-ms", 100, heap_mb=768) as cluster, KafkaExample(cluster, "account:") as kafka:
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda index: load_accounts(cluster.ports[index % 3], index), range(0, account_count, BATCH_KEY_COUNT)))
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        publisher, start_time = kafka.start_class("example.FeedPublisher"), time.monotonic()
        while "Publishing" not in publisher.output_path.read_text() and publisher.poll() is None:
            assert time.monotonic() - start_time < 200, "the publisher has neither started nor failed"
            time.sleep(0.5)
        errors = [line[:170] for line in re.findall(r"\w+Exception:.*", publisher.output_path.read_text())]
        return publisher.poll() is not None, (
            f"{account_count} accounts: after {time.monotonic() - start_time:.0f} s the publisher's exit code is {publisher.poll()} {errors[-1:]}")


run_script(check)
