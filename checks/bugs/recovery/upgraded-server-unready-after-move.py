# resources: cpus=1 memory_gb=1.5 seconds=35

"""An active, upgraded server must be ready after its replicas have moved to servers of release 1.1.0.

LAUNCHER_1_1 is the launcher of release 1.1.0. --control restarts server 3 without upgrading it.
"""

import os
import signal
import time

from checks.harness.process_cluster import ProcessCluster, write_keys
from checks.harness.script import IS_CONTROL, run_script, wait_until


def run_scenario():
    cluster = ProcessCluster("abc", 1, "--no-balancing")
    new_launcher, cluster.launcher = cluster.launcher, os.environ["LAUNCHER_1_1"]
    with cluster:
        cluster.join_server("c")
        write_keys(cluster[1], "committed")
        if not IS_CONTROL:
            cluster.launcher = new_launcher
        cluster[3].stop(signal.SIGTERM)
        cluster[3].start().wait_until_ready()
        cluster.run_checked("drain", "--server", 3, "--timeout-seconds", 60)
        cluster.run_checked("drain", "--cancel", "--server", 3)
        time.sleep(5)  # The removed replicas forget their leaders.
        is_ready = wait_until(lambda: cluster[3].fetch_page("/ready")[0] == 200, 30)
        return not is_ready, (
            f"/ready of server 3 is {cluster[3].fetch_page('/ready')}; it is in no group, "
            f"and has {cluster.get_status()['servers'][2]['replica_count']} replicas"
        )


run_script(run_scenario)
