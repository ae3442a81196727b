# resources: cpus=2 memory_gb=2 seconds=120 tmpfs

"""Replicas that differ stop their shard or are repaired, and `status --check` passes only with three working replicas.

Server 2 is down while leader 1 commits with server 3. Server 1 crashes, server 3 starts on an old copy of its disk,
and the operator runs `trust-disk`. Servers 2 and 3 commit in a later term, so no term has two leaders.
Server 1 returns. Then one other server crashes. With --control server 3 keeps its current disk.
"""

import shutil
import time

from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.script import IS_CONTROL, Result, log_event, require_setup, run_script, wait_until

FIRST_COMMIT_COUNT, SECOND_COMMIT_COUNT = 20, 60


def check_promise() -> Result:
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        require_setup(wait_for_reply(cluster[1], 20, "SET", "first", 0) == "OK", "SET failed")
        cluster.choose_leader(1, 1)
        cluster[3].stop()
        shutil.copytree(cluster[3].data_directory, cluster.root / "copy")
        cluster[3].start().wait_until_ready()
        cluster[2].stop()
        for number in range(1, FIRST_COMMIT_COUNT + 1):
            require_setup(wait_for_reply(cluster[1], 20, "SET", "first", number) == "OK", "SET failed")
        # Server 1 checkpoints these commits.
        time.sleep(3)
        cluster[1].block_peers([2, 3])
        cluster[3].stop()
        cluster[3].delete_sync_counter()
        if not IS_CONTROL:
            cluster[3].erase_disk()
            shutil.copytree(cluster.root / "copy", cluster[3].data_directory)
        for number in (2, 3):
            cluster[number].block_peers([1])
            cluster[number].start()
        cluster[3].connect_when_listening().close()
        time.sleep(2)
        cluster.run_checked("trust-disk", "--server", 3, connect=cluster[3].address)
        for number in range(1, SECOND_COMMIT_COUNT + 1):
            require_setup(wait_for_reply(cluster[2], 30, "SET", "second", number) == "OK", "SET failed")
        for server in cluster.list_servers():
            server.block_peers([])
        time.sleep(10)
        is_healthy = wait_until(lambda: cluster.run_command("status", "--check")[0] == 0, 15)
        status = cluster.run_command("status")[1]
        log_event(status, [server.fetch_page("/ready") for server in cluster.list_servers()])
        log_event(wait_for_reply(cluster[2], 5, "MGET", "first", "second"), cluster[1].read_log()[-1200:])
        if "accept-loss" in status:
            return False, "the shard has stopped"
        leader_id = next(shard["leader_id"] for shard in cluster.get_status()["shards"] if shard["id"] == 1)
        crashed_id = 5 - leader_id if leader_id != 1 else 2
        cluster[crashed_id].stop()
        reply = wait_for_reply(cluster[1], 20, "SET", "third", 1)
        log_event(cluster.run_command("status")[1])
        return reply != "OK", f"status --check passed: {is_healthy}; without server {crashed_id}, SET got {reply}"


run_script(check_promise)
