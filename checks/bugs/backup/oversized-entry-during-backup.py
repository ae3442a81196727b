# resources: cpus=1 memory_gb=8.5 seconds=45

"""A transaction within the limits must not stop its shard while a backup runs and one server of three is down.

The control omits the backup. The servers have heaps of 2 GiB.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

READ_KEYS = [f"{{a}}read{index}".ljust(4096, "x") for index in range(2290)]
# Each list is within the limit of 9 MiB, and both together are within the limit of 100,000 keys.
COUNTER_KEYS = [f"{{a}}{index}".ljust(96, "x") for index in range(100_000 - len(READ_KEYS))]
RECOVERY_TIMEOUT_SECONDS = 45


def check_promise():
    with LocalCluster(heap_mb=2048) as cluster:
        client = Connection(cluster.ports[0])
        for start in range(0, len(COUNTER_KEYS), 1000):
            writes = [part for key in COUNTER_KEYS[start:start + 1000] for part in ("SETEX", key, 3 * 10**9, -4 * 10**18)]
            client.call_until_success("TXN.EXEC", f"load:{start}", *writes)
        if not IS_CONTROL:
            cluster.start_continuous_backup(cluster.root + "/backup")
        cluster.send_signal(2, signal.SIGKILL)
        time.sleep(3)
        client.call_until_success("SET", "{a}probe", 0)
        token = client.call_until_success("TXN.BEGIN", "GET", *READ_KEYS)[0]
        reply = client.call("TXN.COMMIT", token, *[part for key in COUNTER_KEYS for part in ("ADD", key, 1)])
        print("TXN.COMMIT:", reply[:200])
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (probe_reply := client.call("SET", "{a}probe", 1)) != "OK" and time.monotonic() < deadline:
            time.sleep(0.5)
        failure_count = sum(client.call("SET", f"other:{index}", 1) != "OK" for index in range(12))
        refusal_count = sum(cluster.read_log(index).count("exceeds the limit") for index in (0, 1))
        return (probe_reply != "OK", f"the last SET on the shard got '{probe_reply[:60]}'; {failure_count} of 12 SETs of other keys failed; "
                                     f"the servers refused {refusal_count} frames")


run_script(check_promise)
