# resources: cpus=1 memory_gb=2 seconds=35 tmpfs

"""One call of execute or runIdempotent applies at most once, and an error other than OUTCOME_UNKNOWN means "not committed".

The links between the three servers are cut for 7 s under load. The record TTL is 5 s, or with --control one day.
"""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script

RECORD_TTL_SECONDS = 86400 if IS_CONTROL else 5


def check_promise():
    with LocalCluster("--shards", 6, "--zone-rtt-ms", 20) as cluster:
        program = cluster.start_java("ShortRecordTtl.java", cluster.addresses, RECORD_TTL_SECONDS)
        assert program.stdout.readline().strip() == "STARTED"
        time.sleep(4)
        for index in range(3):
            cluster.block_peers(index, [peer for peer in range(3) if peer != index])
        time.sleep(7)
        for index in range(3):
            cluster.block_peers(index, [])
        output = program.communicate("\n", 120)[0]
        rows = [line.split()[1:] for line in output.splitlines() if line.startswith("COUNT")]
        assert rows, output
        wrong_rows = [row for row in rows if int(row[2]) > (1 if row[1] in ("OK", "OUTCOME_UNKNOWN") else 0)]
        return bool(wrong_rows), "delayed calls: " + "; ".join(f"{count} {kind} got {outcome}, applied {times}x" for kind, outcome, times, count in rows)


run_script(check_promise)
