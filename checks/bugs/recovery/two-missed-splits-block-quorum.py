# resources: cpus=3 memory_gb=2 seconds=45

"""A restarted process must restore a shard's quorum, also if it missed two splits and a part of its drain or rebuild.

--control splits shard 1 twice, so that shard 3 is its child and not its grandchild.
"""
import time

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.recovery_scenarios import count_moves, write_padding
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until
from checks.harness.slots import find_key


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("c")
        key = find_key("key:", 32768, 49152) if IS_CONTROL else find_key("key:", 49152, 65536)
        write_keys(cluster[1], "committed")
        write_padding(cluster[1], key)
        cluster[3].stop()
        for slot in (49152, 32768) if IS_CONTROL else (32768, 49152):
            cluster.run_checked("split", "--slot", slot)
        drain_process = cluster.start_command("drain", "--server", 3, "--timeout-seconds", 0)
        require_setup(wait_until(lambda: count_moves(cluster, 3), 40, 0.005), "the move of shard 3 did not start")
        cluster[2].stop()
        drain_process.wait(30)
        time.sleep(2)
        voters = {shard["id"]: sorted(shard["replicas"]) for shard in cluster.get_status()["shards"]}
        require_setup(voters[1 if IS_CONTROL else 2] == [1, 2, 4] and voters[3] == [1, 2, 3], f"voters by shard: {voters}")
        cluster[3].start()
        if wait_until(lambda: has_keys(cluster[1], "committed"), 30, 1):
            return False, "all keys are readable with servers 1, 3 and 4"
        log_event(cluster.list_unhealthy_shards())
        return True, "a shard is unavailable for 30 s although two of its three voters run on intact disks"


run_script(run_scenario)
