# resources: cpus=1 memory_gb=2 seconds=70 tmpfs

"""With two of its three disks lost, a shard must resume from the keys on its third voter's intact disk.

Server 3 misses a split. The child loses two disks, and the parent only one. Server 3 then gets a snapshot of the parent.
--control stops server 3 after the split instead of before it.
"""
import collections, signal, time

from checks.harness.process_cluster import KEYS, ProcessCluster, try_command, write_keys
from checks.harness.resp import RespError
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script
from checks.harness.slots import compute_slot


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("a")
        cluster.join_server("a")
        write_keys(cluster[2], "committed")
        time.sleep(2)
        if not IS_CONTROL:
            cluster[3].stop(signal.SIGTERM)
        for slot in (49152, 32768, 16384):
            cluster.run_checked("split", "--slot", slot)
        time.sleep(2)
        cluster[3].stop(signal.SIGTERM)
        # Servers 4 and 5 share the shards of server 1, and their logs start after the splits.
        cluster.run_checked("drain", "--server", 1, "--timeout-seconds", 60)
        voters = {shard["id"]: set(shard["replicas"]) for shard in cluster.get_status()["shards"]}
        log_event(f"voters by shard: {voters}")
        surviving_id, lost_id = (4, 5) if 4 in voters[1] else (5, 4)
        child_id = require_setup(next((id for id in (2, 3, 4) if lost_id in voters[id]), None), "all shards have the same voters")
        child_keys = [key for key in KEYS if compute_slot(key) // 16384 == 5 - child_id]
        time.sleep(2)
        for number in (2, lost_id):
            cluster[number].erase_disk()
        for number in (3, 2, lost_id):
            cluster[number].start(cluster[surviving_id].address)
        deadline = time.monotonic() + 60
        while isinstance(values := try_command(cluster[surviving_id], "MGET", *child_keys), RespError) and time.monotonic() < deadline:
            listing = cluster.run_command("accept-loss")[1]
            if "repeat the command with " in listing:
                log_event(cluster.run_command("accept-loss", *listing.split("repeat the command with ")[1].split())[1])
                time.sleep(3)
        result = values if isinstance(values, RespError) else dict(collections.Counter(values))
        return values != ["committed"] * len(child_keys), (
            f"the {len(child_keys)} keys of shard {child_id} that its voter 3 had on an intact disk read as {result}")


run_script(run_scenario)
