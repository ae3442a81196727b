# resources: cpus=1.5 memory_gb=2 seconds=80 tmpfs

"""Before `upgrade finalize`, one execute applies at most once, also if a copy waits in a paused server's socket.

LAUNCHER_1_1 (release 1.1.0) creates the cluster, which restarts with LAUNCHER. --control finalizes first.
"""
import os, sys

from checks.harness.local_cluster import LocalCluster
from checks.harness.outcome_scenarios import check_execute_during_pause
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--shards", 6, "--zone-rtt-ms", 20, launcher=os.environ["LAUNCHER_1_1"]) as cluster:
        cluster.run_command("cluster", "stop", "--dir", cluster.directory)
        cluster.launcher = sys.argv[1]
        cluster.start_servers()
        if IS_CONTROL:
            cluster.run_command("upgrade", "finalize", "--connect", cluster.addresses)
        return check_execute_during_pause(cluster)


run_script(check_promise)
