# resources: cpus=1 memory_gb=1 seconds=5 tmpfs

"""A command in a MULTI block must see every earlier write of the block.

Two ADDs whose deltas have no int64 sum precede a GET or an INCR of their key. Every partial result is a valid int64.
With --control the second delta is 0, so the deltas have an int64 sum.
"""
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script

MAX = 2**63 - 1
DELTA = 0 if IS_CONTROL else 500


def check():
    with LocalCluster("--servers", 1, heap_mb=512) as cluster:
        connection = Connection(cluster.ports[0])
        assert connection.call("MSET", "a", -MAX, "b", -MAX) == "OK"

        def run_block(key, *commands):
            reply = connection.call_pipeline([["MULTI"], ["ADD", key, MAX], ["ADD", key, DELTA], *commands, ["EXEC"]])[-1]
            return [*([reply.code] if isinstance(reply, RespError) else reply[2:]), connection.call("GET", key)]

        actual = [run_block("a", ["INCR", "a"]), run_block("b", ["SET", "b", 777], ["GET", "b"], ["EXPIRE", "b", 1000])]
        expected = [[DELTA + 1, str(DELTA + 1)], ["OK", "777", 1, "777"]]
        return actual != expected, f"replies and stored values: expected {expected}, got {actual}"


run_script(check)
