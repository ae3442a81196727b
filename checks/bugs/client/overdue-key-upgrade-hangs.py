# resources: cpus=1 memory_gb=2 seconds=25 tmpfs

"""A getForUpdate of an overdue key must be granted once its transaction is the key's only holder.

--control gives the key a TTL that does not pass during the run.
"""
import re

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--servers", 3, "--shards", 6, "--zone-rtt-ms", 4) as cluster, \
            JavaProgram("OverdueUpgrade.java", cluster.addresses, 600_000 if IS_CONTROL else 1000) as program:
        blocked_count = int(program.read_until("RESULT"))
        stopped_indexes = [index for index in range(3) if not cluster.is_running(index)]
        for index in range(3):
            print("".join(re.findall(r".*NullPointerException.*\n(?:.*\n){0,6}", cluster.read_log(index))[:1]), end="")
        return blocked_count > 0 or bool(stopped_indexes), (
            f"{blocked_count} of 6 requests still waited 2.5 s after the other holder's end; {len(stopped_indexes)} servers exited")


run_script(check)
