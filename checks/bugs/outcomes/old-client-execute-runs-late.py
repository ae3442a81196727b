# resources: cpus=1.5 memory_gb=2 seconds=55 tmpfs

"""One execute of the previous release's client applies at most once, also if a copy waits in a paused server's socket.

The client is that of LAUNCHER_1_1 (release 1.1.0). --control uses the client of LAUNCHER.
"""
import os

from checks.harness.local_cluster import LocalCluster
from checks.harness.outcome_scenarios import check_execute_during_pause
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--shards", 6, "--zone-rtt-ms", 20) as cluster:
        if not IS_CONTROL:
            cluster.launcher = os.environ["LAUNCHER_1_1"]
        return check_execute_during_pause(cluster)


run_script(check_promise)
