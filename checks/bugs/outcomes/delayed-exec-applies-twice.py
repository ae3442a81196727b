# resources: cpus=1 memory_gb=2 seconds=20 tmpfs

"""A TXN.EXEC that the network delays beyond the lifetime of its record does not apply again.

Payments with EX 2, and with a PXAT that is 2 s away, commit. Their shard's leader is killed, and their first copies
arrive 5 s later on an open connection. With --control they arrive at once.
"""

import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, create_expiry, get_outcome
from checks.harness.script import IS_CONTROL, Result, run_script, wait_or_fail


def check_promise() -> Result:
    with LocalCluster("--shards", 1) as cluster:
        leader_index = cluster.get_status()["shards"][1]["leader_id"] - 1
        delayed, other = (Connection(cluster.ports[(leader_index + offset) % 3]) for offset in (1, 2))
        other.call_until_success("SET", "ready", 1)
        payments = [
            ["TXN.EXEC", "relative", "EX", 2, "ADD", "first", 1],
            ["TXN.EXEC", "absolute", *create_expiry(2), "ADD", "second", 1],
        ]
        first_outcomes = [get_outcome(reply) for reply in other.call_pipeline(payments)]
        if not IS_CONTROL:
            cluster.stop_server(leader_index)
            time.sleep(5)
            wait_or_fail(lambda: other.call("GET", "absolute") is None, 10, "the expiry of the record")
        late_outcomes = [get_outcome(reply) for reply in delayed.call_pipeline(payments)]
        balances = other.call_until_success("MGET", "first", "second")
        return balances != [
            "1",
            "1",
        ], f"the copies got {first_outcomes} and {late_outcomes}; the balances are {balances}"


run_script(check_promise)
