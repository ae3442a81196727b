# resources: cpus=1 memory_gb=2 seconds=80 tmpfs

"""The keys that `status` reports in a parent that missed a split must not be deleted while they are the child's last copy.

Server 3 misses a split and its own drain. The child loses all disks, and the parent two. The operator resumes the parent.
--control stops server 3 after the split instead of before it.
"""
import collections, signal, time

from checks.harness.process_cluster import KEYS, ProcessCluster, try_command, write_keys
from checks.harness.recovery_scenarios import wait_for_listing
from checks.harness.resp import RespError
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until
from checks.harness.slots import compute_slot


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("c")
        cluster.join_server("c")
        write_keys(cluster[2], "committed")
        time.sleep(2)
        if not IS_CONTROL:
            cluster[3].stop(signal.SIGTERM)
        for slot in (49152, 32768, 16384):
            cluster.run_checked("split", "--slot", slot)
        time.sleep(2)
        cluster[3].stop(signal.SIGTERM)
        cluster.run_checked("drain", "--server", 3, "--timeout-seconds", 60)
        voters = {shard["id"]: set(shard["replicas"]) for shard in cluster.get_status()["shards"]}
        log_event(f"voters by shard: {voters}")
        surviving_id, lost_id = (4, 5) if 4 in voters[1] else (5, 4)
        child_id = require_setup(next((id for id in (2, 3, 4) if lost_id in voters[id]), None), "all shards have the same voters")
        child_keys = [key for key in KEYS if compute_slot(key) // 16384 == 5 - child_id]
        time.sleep(2)
        for number in (1, 2, lost_id):
            cluster[number].erase_disk()
        time.sleep(3)  # The surviving voter of the parent forgets its leader.
        cluster[3].start()
        require_setup(wait_until(lambda: cluster[3].fetch_page("/ready")[0], 30), "server 3 did not start")
        for number in (1, 2, lost_id):
            cluster[number].start(cluster[surviving_id].address)
        wait_for_listing(cluster, "shard 1")
        log_event(cluster.list_unhealthy_shards())
        deadline = time.monotonic() + 60
        while isinstance(values := try_command(cluster[surviving_id], "MGET", *child_keys), RespError) and time.monotonic() < deadline:
            listing = cluster.run_command("accept-loss")[1]
            if "repeat the command with " in listing:
                log_event(cluster.run_command("accept-loss", *listing.split("repeat the command with ")[1].split())[1])
                time.sleep(3)
        result = values if isinstance(values, RespError) else dict(collections.Counter(values))
        return values != ["committed"] * len(child_keys), (
            f"the {len(child_keys)} keys of shard {child_id} that server 3 had on an intact disk read as {result}")


run_script(run_scenario)
