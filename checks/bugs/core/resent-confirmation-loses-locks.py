# resources: cpus=1 memory_gb=1.5 seconds=30

"""A transaction without writes must not be told that it lost its locks because its own confirmation was resent.

With a round trip of 400 ms between zones and no fault, a client of a follower reads one key with a lock and sends TXN.DECLINE,
six times. --control commits a write instead, which takes the same path through the same leader.
"""
import os, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

ATTEMPT_COUNT = 6


def run_scenario():
    with LocalCluster("--shards", 1, "--zone-rtt-ms", os.environ.get("RTT_MS", 400), "--server-option", "no-balancing=true", uses_optimizing_jit=True) as cluster:
        Connection(cluster.ports[0], 90).call_until_success("SET", "balance", 100, attempt_count=200, interval_seconds=0.05)
        leader_id = cluster.get_status()["shards"][-1]["leader_id"]
        client = Connection(cluster.ports[leader_id % 3], 90)
        first_election_count = cluster.sum_metric("replication_elections_total")
        replies = []
        for _ in range(ATTEMPT_COUNT):
            token = client.call_until_success("TXN.BEGIN", "GET", "balance", attempt_count=200, interval_seconds=0.05)[0]
            command = ("TXN.COMMIT", token, "SET", "balance", 100) if IS_CONTROL else ("TXN.DECLINE", token)
            replies.append(client.call(*command))
            time.sleep(0.5)
        if cluster.sum_metric("replication_elections_total") != first_election_count:
            raise RuntimeError("a leader changed during the transactions")
        failures = [reply for reply in replies if reply != "OK"]
        return bool(failures), f"{len(failures)} of {ATTEMPT_COUNT} transactions failed without an election: {failures[:1]}"


run_script(run_scenario)
