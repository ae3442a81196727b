# resources: cpus=1 memory_gb=2.5 seconds=90 tmpfs

"""After `accept-loss`, a child must resume if its only copy is on a former member and its parent has missed the split.

--control also erases that copy, so that the parent splits again.
"""
import signal, time

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.recovery_scenarios import wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("c")
        cluster.join_server("c")
        cluster.join_server("a")  # Server 6 has no replica, and keeps the current map.
        write_keys(cluster[2], "committed")
        time.sleep(2)
        cluster[3].stop(signal.SIGTERM)
        for slot in (49152, 32768, 16384):
            cluster.run_checked("split", "--slot", slot)
        cluster.run_checked("drain", "--server", 3, "--timeout-seconds", 60)
        voters = {shard["id"]: set(shard["replicas"]) for shard in cluster.get_status()["shards"]}
        log_event(f"voters by shard: {voters}")
        lost_id, former_id = (4, 5) if 4 in voters[1] else (5, 4)
        require_setup(any(former_id in voters[id] for id in (2, 3, 4)), "all shards have the same voters")
        cluster[former_id].stop(signal.SIGTERM)
        cluster.run_checked("drain", "--server", former_id, "--timeout-seconds", 60)
        time.sleep(2)
        for number in (1, 2, lost_id):
            cluster[number].erase_disk()
        if IS_CONTROL:
            cluster[former_id].erase_disk()
        for number in range(1, 6):
            cluster[number].start(cluster[6].address)
        require_setup("shard 1" in wait_for_listing(cluster, "shard 1"), "accept-loss does not list shard 1")
        time.sleep(4)
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline:
            listing = cluster.run_command("accept-loss")[1]
            if "repeat the command with " in listing:
                log_event(cluster.run_command("accept-loss", *listing.split("repeat the command with ")[1].split())[1])
            time.sleep(3)
            if has_keys(cluster[6], "committed"):
                return False, "all keys are readable"
        return True, f"45 s after accept-loss, it prints {listing!r}; unhealthy shards: {cluster.list_unhealthy_shards()}"


run_script(run_scenario)
