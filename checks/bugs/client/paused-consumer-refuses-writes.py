# resources: cpus=1 memory_gb=3 seconds=50

"""A feed consumer that stops reading must not make the server refuse other clients' transactions."""
import urllib.request
import json, re, signal, subprocess, time

from checks.harness.java import create_environment
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

SHARD_COUNT = 14
VALUE = b"x" * (1 << 20)


def read_memory_share(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = opener.open(f"http://{cluster.servers[0]['http_address']}/metrics", timeout=5).read().decode()
    used_bytes, budget_bytes = (float(re.search(rf"^probekv_memory_{name}_bytes\S* (\S+)$", page, re.M)[1]) for name in ("used", "budget"))
    return used_bytes / budget_bytes


def check():
    with LocalCluster("--servers", 1, "--shards", SHARD_COUNT, heap_mb=768) as cluster:
        cursor = json.loads(cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h", "--json")[1])["oldest_cursor"]
        connection, deadline = Connection(cluster.ports[0]), time.monotonic() + 120
        for tag in range(4 * SHARD_COUNT):
            while connection.call("MSET", *[word for index in range(8) for word in (f"{{{tag}}}:{index}", VALUE)]) != "OK":
                assert time.monotonic() < deadline, "cannot load the values"
                time.sleep(0.1)
        time.sleep(5)
        consumer = subprocess.Popen([cluster.launcher, "changes", "--connect", cluster.addresses, "--from", cursor],
                                    env=create_environment("-Xmx1g", uses_optimizing_jit=True), stdout=subprocess.DEVNULL)
        try:
            # The consumer runs in short slices, and stays paused once it has requested its pages.
            deadline = time.monotonic() + 40
            while not IS_CONTROL and time.monotonic() < deadline and read_memory_share(cluster) < 0.55:
                consumer.send_signal(signal.SIGCONT)
                time.sleep(0.02)
                consumer.send_signal(signal.SIGSTOP)
                time.sleep(0.1)
            memory_share, start_time, replies = read_memory_share(cluster), time.monotonic(), []
            while time.monotonic() - start_time < 8:
                replies.append(connection.call("SET", "statement", VALUE))
                time.sleep(0.5)
        finally:
            consumer.kill()
            consumer.wait()
        errors = [reply for reply in replies if reply != "OK"]
        return len(errors) > len(replies) / 2, (
            f"{len(errors)} of {len(replies)} SETs of 1 MiB failed in 8 s, with {memory_share:.0%} of the memory budget in use {errors[:1]}")


run_script(check)
