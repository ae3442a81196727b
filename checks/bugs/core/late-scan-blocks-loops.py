# resources: cpus=3 memory_gb=3 seconds=40

"""The first page of a scan must not block the servers because its transaction began some seconds earlier.

Twelve read-only transactions read one key. Another client makes 1.6 million small writes to 2,000 keys. Each transaction then
scans a prefix that has no key, while clients of all servers set one key. --control begins the transactions after the writes.
"""
import os, threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

SCAN_COUNT = int(os.environ.get("SCAN_COUNT", 12))
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 64))
KEY_COUNT, BATCH_COUNT = 2000, 800
# A plain command must end within 2 s.
MAX_LATENCY_SECONDS = 2.5


def run_small_writes(port, stop_event, latencies):
    connection = Connection(port, 90)
    while not stop_event.wait(0.02):
        start_time = time.monotonic()
        try:
            connection.call("SET", f"other:{port}", 1)
        finally:
            latencies.append(time.monotonic() - start_time)


def begin_transactions(readers):
    return [reader.call_checked("TXN.BEGIN", "READONLY", "GET", "report")[0] for reader in readers]


def run_scenario():
    with LocalCluster("--shards", SHARD_COUNT, "--server-option", "no-balancing=true", heap_mb=1536, uses_optimizing_jit=True) as cluster:
        writer, *readers = [Connection(cluster.ports[0], 90) for _ in range(SCAN_COUNT + 1)]
        tokens = [] if IS_CONTROL else begin_transactions(readers)
        start_time = time.monotonic()
        pairs = [part for index in range(KEY_COUNT) for part in (f"account:{index}", 1)]
        for batch in range(BATCH_COUNT):
            writer.call_until_success("MSET", *pairs, attempt_count=200, interval_seconds=0.05)
            if batch % 100 == 0:
                # Restarts the idle timeout.
                for reader, token in zip(readers, tokens):
                    reader.call_checked("TXN.GET", token, "report")
        print(f"the writes took {time.monotonic() - start_time:.1f} s")
        tokens = tokens or begin_transactions(readers)
        first_election_count = cluster.sum_metric("replication_elections_total")
        stop_event, latencies = threading.Event(), []
        threads = [threading.Thread(target=run_small_writes, args=(port, stop_event, latencies), daemon=True)
                   for port in cluster.ports]
        for thread in threads:
            thread.start()
        for reader, token in zip(readers, tokens):
            reader.send_command("TXN.SCAN", token, "statement:", 0)
        outcomes = [get_outcome(reader.read_reply()) for reader in readers]
        time.sleep(3)
        stop_event.set()
        for thread in threads:
            thread.join()
        election_count = cluster.sum_metric("replication_elections_total") - first_election_count
        return max(latencies) > MAX_LATENCY_SECONDS, (
            f"the slowest SET took {max(latencies):.1f} s; {election_count:.0f} elections; the scans got {outcomes}")


run_script(run_scenario)
