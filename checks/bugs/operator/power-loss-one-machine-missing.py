# resources: cpus=3 memory_gb=1.5 seconds=35

"""After a power loss with one machine missing, `status` names that server and the remedy.

One `trust-disk` then resumes every shard whose three voters are back. Until then all shards wait,
because the missing server and one old disk may have the latest commits. --control restarts the
processes without a reboot, and all shards must resume without a command.
"""

from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script, wait_until
from checks.harness.slots import find_shard_key

MISSING_ID = 6


def check() -> Result:
    with ProcessCluster("abcabc", 6, "--no-balancing") as cluster:
        shards = [shard for shard in cluster.get_status()["shards"] if shard["id"] != 0]
        keys = [find_shard_key(shard, "key") for shard in shards if IS_CONTROL or MISSING_ID not in shard["replicas"]]
        require_setup(keys, f"server {MISSING_ID} is a voter of every shard")
        for key in keys:
            require_setup(wait_for_reply(cluster[2], 10, "SET", key, "before") == "OK", "SET failed")
        for server in cluster.list_servers():
            server.stop()
            if not IS_CONTROL:
                server.delete_sync_counter()
        for number in range(1, MISSING_ID):
            cluster[number].start()

        if not IS_CONTROL:
            cause = f"time from servers [{MISSING_ID}] (start them"
            if not wait_until(lambda: cause in cluster.run_command("status")[1], 45):
                return True, f"status does not name the server: {cluster.run_command('status')[1]}"
            cluster.run_checked("trust-disk", "--server", 5)
        values = [wait_for_reply(cluster[2], 20, "GET", key) for key in keys]
        return any(value != "before" for value in values), f"the shards returned {values}"


run_script(check)
