# resources: cpus=3 memory_gb=2 seconds=55

"""After a power loss, a shard must resume with its three voters, even if a learner is not back.

The power fails while the leader hands over after a SIGTERM. --control leaves the SIGTERM out.
"""
import time

from checks.harness.process_cluster import KEYS, ProcessCluster, has_keys, write_keys
from checks.harness.recovery_scenarios import count_moves, write_padding
from checks.harness.script import IS_CONTROL, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing", "--zone-rtt-ms", "300") as cluster:
        write_keys(cluster[1], "committed")
        write_padding(cluster[1], KEYS[0])
        cluster.join_server("c")
        leader = cluster[cluster.get_status()["shards"][1]["leader_id"]]
        drain_process = cluster.start_command("drain", "--server", 3, "--timeout-seconds", 0)
        require_setup(wait_until(lambda: count_moves(cluster, 1), 30, 0.005), "the move of shard 1 did not start")
        time.sleep(0.7)
        cluster[4].stop()
        if not IS_CONTROL:
            leader.process.terminate()
        time.sleep(0.33)
        for server in cluster.servers.values():
            server.process.kill()
        drain_process.kill()
        for number in (1, 2, 3):
            cluster[number].process.wait()
            cluster[number].delete_sync_counter()
            cluster[number].start()
        if wait_until(lambda: has_keys(cluster[1], "committed"), 40, 1):
            return False, "shard 1 resumed with its three voters"
        shard = cluster.get_status()["shards"][1]
        require_setup(sorted(shard["replicas"]) == [1, 2, 3], f"the move had finished: {shard['replicas']}")
        return True, f"shard 1 is unavailable 40 s after its three voters started: {shard['causes']}"


run_script(run_scenario)
