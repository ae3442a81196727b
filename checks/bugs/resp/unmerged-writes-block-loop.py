"""One valid MULTI block of 2 MB must not block a server's event loop.

The block has two ADDs whose deltas have no int64 sum, 48,000 further ADDs, and one EXISTS that names their key 48,000 times.
Another connection measures PING. With --control the second delta is 0.
"""
from common import *

MAX = 2**63 - 1
COUNT = 48_000


def check():
    with Cluster("--servers", 1) as cluster:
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
