# resources: cpus=3 memory_gb=3 seconds=30

"""On a healthy cluster, a scan must not get UNAVAILABLE for a shard that "has no reachable leader".

Eight read-only transactions read one key. Another client makes 800,000 small writes. Each transaction then scans a prefix that
has no key. --control begins the transactions after the writes.
"""
import collections

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

SCAN_COUNT, KEY_COUNT, BATCH_COUNT = 8, 2000, 400


def begin_transactions(readers):
    return [reader.call_checked("TXN.BEGIN", "READONLY", "GET", "report")[0] for reader in readers]


def run_scenario():
    with LocalCluster("--shards", 64, "--server-option", "no-balancing=true", heap_mb=1536, uses_optimizing_jit=True) as cluster:
        writer, *readers = [Connection(cluster.ports[0], 90) for _ in range(SCAN_COUNT + 1)]
        tokens = [] if IS_CONTROL else begin_transactions(readers)
        pairs = [part for index in range(KEY_COUNT) for part in (f"account:{index}", 1)]
        for batch in range(BATCH_COUNT):
            writer.call_until_success("MSET", *pairs, attempt_count=200, interval_seconds=0.05)
            if batch % 100 == 99:
                # Restarts the idle timeout.
                for reader, token in zip(readers, tokens):
                    reader.call_checked("TXN.GET", token, "report")
        tokens = tokens or begin_transactions(readers)
        first_election_count = cluster.sum_metric("replication_elections_total")
        for reader, token in zip(readers, tokens):
            reader.send_command("TXN.SCAN", token, "statement:", 0)
        replies = [reader.read_reply() for reader in readers]
        assert cluster.sum_metric("replication_elections_total") == first_election_count, "a leader changed during the scans"
        outcomes = collections.Counter("OK" if get_outcome(reply) == "OK" else reply for reply in replies)
        return "no reachable leader" in str(outcomes), f"without an election, the scans got {dict(outcomes)}"


run_script(run_scenario)
