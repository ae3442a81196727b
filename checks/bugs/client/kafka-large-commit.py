# resources: cpus=1 memory_gb=2.5 seconds=40

"""The Kafka example must publish a payout to 25,000 accounts, and what follows it."""
import re, time

from checks.harness.kafka import KafkaExample
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

PUBLISH_TIMEOUT_SECONDS = 140


def check():
    account_count = 2_000 if IS_CONTROL else 25_000
    with LocalCluster(heap_mb=768) as cluster, KafkaExample(cluster, "{merchant:") as kafka:
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        publisher = kafka.start_publisher()
        operations = [word for index in range(account_count) for word in ("ADD", f"{{merchant:{index}}}:balance", 500)]
        reply = Connection(cluster.ports[0]).call("TXN.EXEC", "payout:1", *operations)
        assert reply == "OK", reply
        reconciler = kafka.start_class("example.LedgerReconciler")
        start_time, errors = time.monotonic(), []
        while len(errors) < 2 and time.monotonic() - start_time < PUBLISH_TIMEOUT_SECONDS:
            if reconciler.poll() is not None:
                return reconciler.returncode != 0, "LedgerReconciler: " + reconciler.output_path.read_text().splitlines()[-1]
            if publisher.poll() is not None:
                errors.append([line[:160] for line in re.findall(r"\w+Exception:.*", publisher.output_path.read_text())])
                publisher = kafka.start_class("example.FeedPublisher")
            time.sleep(0.2)
        return True, (f"the topic lacks the payout after {time.monotonic() - start_time:.0f} s; "
                      f"the publisher exited {len(errors)} times: {errors}")


run_script(check)
