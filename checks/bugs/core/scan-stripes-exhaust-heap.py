# resources: cpus=3 memory_gb=2.5 seconds=125

"""Small scans read every stripe of every striped counter outside the memory budget, and a server runs out of heap.

4,000 counters get credits until they are striped over 129 shards, and are then idle. 24 read-only transactions each request one
page of 10 keys. --control sends as many credits with --striping false. It takes about 80 s.
"""
import os, threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script

COUNTER_COUNT, BATCH_SIZE, CREDIT_COUNT, SCAN_COUNT = int(os.environ.get("COUNTER_COUNT", 4000)), 1000, 750, 24


def send_credits(port, keys, commit_count):
    connection = Connection(port, 90)
    operations = [part for key in keys for part in ("ADD", key, 1)]
    while commit_count > 0:
        begin = connection.call("TXN.BEGIN")
        commit_count -= not isinstance(begin, RespError) and connection.call("TXN.COMMIT", begin[0], *operations) == "OK"


def wait_for_restripes(cluster):
    previous_count = -1
    while (restripe_count := cluster.sum_metric("counters_restripes_total")) != previous_count:
        previous_count = restripe_count
        time.sleep(1)
    return restripe_count


def run_scenario():
    with LocalCluster("--shards", 129, "--server-option", "no-balancing=true",
                 "--server-option", f"striping={str(not IS_CONTROL).lower()}", heap_mb=int(os.environ.get("HEAP_MB", 512)), uses_optimizing_jit=True) as cluster:
        for first_index in range(0, COUNTER_COUNT, BATCH_SIZE):
            keys = [f"merchant:{index}" for index in range(first_index, first_index + BATCH_SIZE)]
            threads = [threading.Thread(target=send_credits, args=(port, keys, CREDIT_COUNT // 3), daemon=True) for port in cluster.ports]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            print(f"{first_index + BATCH_SIZE} counters, {wait_for_restripes(cluster):.0f} restripes")
        if not all(map(cluster.is_running, range(3))):
            raise RuntimeError("a server exited before the scans")
        connections = [Connection(cluster.ports[0], 90) for _ in range(SCAN_COUNT)]
        tokens = [connection.call_checked("TXN.BEGIN", "READONLY")[0] for connection in connections]
        start_time, page_count = time.monotonic(), 0
        for connection, token in zip(connections, tokens):
            connection.send_command("TXN.SCAN", token, "merchant:", 0, "COUNT", 10)
        for connection in connections:
            try:
                page_count += not isinstance(connection.read_reply(), RespError)
            except OSError:
                pass
        summary = f"{page_count} of {SCAN_COUNT} scans got a page within {time.monotonic() - start_time:.1f} s"
        time.sleep(2)
        exited_ids = [index + 1 for index in range(3) if "OutOfMemoryError" in cluster.read_log(index)]
        return bool(exited_ids), f"{summary}; servers that exited with OutOfMemoryError: {exited_ids}"


run_script(run_scenario)
