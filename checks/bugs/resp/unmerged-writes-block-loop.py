# resources: cpus=3 memory_gb=0.5 seconds=10

"""One valid MULTI block of 2 MB must not block a server's event loop.

The block has two ADDs whose deltas have no int64 sum, 48,000 further ADDs, and one EXISTS that names their key 48,000 times.
Another connection measures PING. With --control the second delta is 0.
"""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

MAX = 2**63 - 1
COUNT = 48_000


def check():
    with LocalCluster("--servers", 1, heap_mb=768) as cluster:
        connection, observer = Connection(cluster.ports[0], 120), Connection(cluster.ports[0], 10)
        assert connection.call("SET", "k", -MAX) == "OK"
        connection.call_pipeline([["MULTI"], ["ADD", "k", MAX], ["ADD", "k", 0 if IS_CONTROL else 1]])
        for _ in range(COUNT // 1000):
            assert connection.call_pipeline([["ADD", "k", 0]] * 1000)[-1] == "QUEUED"
        assert connection.call("EXISTS", *["k"] * COUNT) == "QUEUED"
        connection.send_commands(["EXEC"])
        max_seconds = 0
        for _ in range(30):
            start_time = time.monotonic()
            try:
                observer.call("PING")
            except TimeoutError:
                return True, "PING on another connection had no reply for 10 s"
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.1)
        return max_seconds > 2, f"the slowest PING took {max_seconds:.1f} s; EXEC got {get_outcome(connection.read_reply())}"


run_script(check)
