# resources: cpus=3 memory_gb=1.5 seconds=15

"""A cycle through a queued parallel read must break within 2 s, also while earlier reads complete.

Twelve unrelated transactions wait with 250 parallel reads each. A batch holds the payer, and starts 500 reads of free
keys and one of the payee. A transfer holds the payee and requests the payer. --control omits the twelve transactions.
"""
import os, time

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script

ZONE_RTT_MS = int(os.environ.get("ZONE_RTT_MS", 100))
READ_COUNT = int(os.environ.get("READ_COUNT", 500))
READER_COUNT = 0 if IS_CONTROL else int(os.environ.get("READER_COUNT", 12))
MODE = os.environ.get("MODE", "free")


def check():
    with LocalCluster("--shards", 6, "--zone-rtt-ms", ZONE_RTT_MS) as cluster:
        time.sleep(3)
        with JavaProgram("QueuedReadCycle.java", cluster.addresses, READER_COUNT, READ_COUNT, MODE) as program:
            median_ms = int(program.read_until("RESULT"))
        return median_ms > 2000, f"the median cycle lasted {median_ms} ms, expected at most 2000 ms"


run_script(check)
