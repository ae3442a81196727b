# resources: cpus=1 memory_gb=3 seconds=45 tmpfs

"""While a zone of six servers is down, another server reboots, and its shards must wait for `trust-disk`.

`status` must name that remedy. --control restarts the process without a reboot, and all shards
must resume without a command.
"""

from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script, wait_until
from checks.harness.slots import find_shard_key

REMEDY = "'probekv trust-disk' for those of servers [1]"


def check() -> Result:
    with ProcessCluster("abcabc", 6, "--no-balancing") as cluster:
        shards = [shard for shard in cluster.get_status()["shards"] if shard["id"] != 0]
        keys = [find_shard_key(shard, "key") for shard in shards]
        stopped_key = next(key for key, shard in zip(keys, shards, strict=True) if 1 in shard["replicas"])
        cluster[3].stop()
        cluster[6].stop()
        for key in keys:
            require_setup(wait_for_reply(cluster[2], 20, "SET", key, "before") == "OK", f"SET {key} failed")
        cluster[1].stop()
        if not IS_CONTROL:
            cluster[1].delete_sync_counter()
        cluster[1].start()

        if not IS_CONTROL:
            if not wait_until(lambda: REMEDY in cluster.run_command("status")[1], 45):
                return True, f"status does not name the remedy: {cluster.run_command('status')[1]}"
            if wait_for_reply(cluster[2], 5, "GET", stopped_key) == "before":
                return True, f"the shard of {stopped_key} serves with an unproven disk"
            cluster.run_checked("trust-disk", "--server", 1)
        values = [wait_for_reply(cluster[2], 20, "GET", key) for key in keys]
        return any(value != "before" for value in values), f"the shards returned {values}"


run_script(check)
