# resources: cpus=1.5 memory_gb=2.5 seconds=60

"""During an upgrade, a drain must finish although an upgraded server once had a replica of a shard's parent.

LAUNCHER_1_1 is the launcher of release 1.1.0. --control restarts server 3 without upgrading it.
"""

import os
import signal

from checks.harness.process_cluster import ProcessCluster, write_keys
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script


def run_scenario():
    cluster = ProcessCluster("abc", 1, "--no-balancing")
    new_launcher, old_launcher = cluster.launcher, os.environ["LAUNCHER_1_1"]
    cluster.launcher = old_launcher
    with cluster:
        cluster.join_server("c")
        write_keys(cluster[1], "committed")
        cluster[3].stop(signal.SIGTERM)
        cluster.launcher = old_launcher if IS_CONTROL else new_launcher
        cluster[3].start().wait_until_ready()
        cluster.launcher = old_launcher
        cluster.run_checked("drain", "--server", 3, "--timeout-seconds", 60)
        for slot in (49152, 32768, 16384):
            cluster.run_checked("split", "--slot", slot)
        cluster.join_server("c")
        cluster.join_server("c")
        cluster.run_checked("drain", "--server", 4, "--timeout-seconds", 60)
        cluster.run_checked("drain", "--cancel", "--server", 3)
        voters = {shard["id"]: shard["replicas"] for shard in cluster.get_status()["shards"]}
        log_event(f"voters by shard: {voters}")
        drained_id = 6 if 5 in voters[1] else 5
        require_setup(any(drained_id in voters[id] for id in (2, 3, 4)), "all shards have the same voters")
        exit_code, output = cluster.run_command("drain", "--server", drained_id, "--timeout-seconds", 120)
        log_event(cluster.run_command("status")[1])
        return exit_code != 0, f"the drain of server {drained_id} exited with {exit_code}: {output.splitlines()[-2:]}"


run_script(run_scenario)
