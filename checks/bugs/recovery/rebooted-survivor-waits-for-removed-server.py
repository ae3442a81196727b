# resources: cpus=1 memory_gb=2 seconds=60 tmpfs

"""`accept-loss` must resume a shard whose surviving voter was powered off while another server was removed.

--control restarts only the survivor's process, so that it keeps its sync counter.
"""
import time

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.recovery_scenarios import wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("a")
        cluster.join_server("b")  # Server 5 has no replica, and keeps the current map.
        write_keys(cluster[3], "committed")
        time.sleep(2)
        cluster[3].stop()
        if not IS_CONTROL:
            cluster[3].delete_sync_counter()
        cluster.run_checked("remove", "--server", 1, "--timeout-seconds", 60)
        time.sleep(2)
        for number in (1, 2, 4):
            cluster[number].erase_disk()
        for number in (2, 3, 4):
            cluster[number].start(cluster[5].address)
        require_setup("--shards 0,1" in wait_for_listing(cluster, "--shards 0,1"), "accept-loss does not list both groups")
        deadline = time.monotonic() + 35
        while time.monotonic() < deadline:
            listing = cluster.run_command("accept-loss")[1]
            if "repeat the command with " in listing:
                log_event(cluster.run_command("accept-loss", *listing.split("repeat the command with ")[1].split())[1])
            time.sleep(4)
            if has_keys(cluster[3], "committed"):
                return False, "all keys are readable"
        unhealthy_shards = cluster.list_unhealthy_shards()
        log_event(cluster.run_command("trust-disk", "--server", 3))
        log_event(f"readable after trust-disk: {wait_until(lambda: has_keys(cluster[3], 'committed'), 10)}")
        return True, f"35 s after accept-loss, it prints {listing!r}; unhealthy shards: {unhealthy_shards}"


run_script(run_scenario)
