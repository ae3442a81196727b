# resources: cpus=1 memory_gb=2 seconds=90 tmpfs

"""`accept-loss` must not create a second group while an intact quorum of the shard is only stopped.

Server 3 misses the moves to servers 4 and 5, which then stop. The drained server 1 and the voter 2 lose their disks.
--control starts servers 4 and 5 before `accept-loss`.
"""
import time

from checks.harness.process_cluster import KEYS, ProcessCluster, wait_for_reply, write_keys
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("c")
        cluster.join_server("a")
        write_keys(cluster[2], "before-loss")
        time.sleep(2)
        cluster[3].stop()
        for number in (3, 1):
            cluster.run_checked("drain", "--server", number, "--timeout-seconds", 60)
        time.sleep(2)
        for number in (4, 5):
            cluster[number].stop()
        for number in (1, 2):
            cluster[number].erase_disk()
        for number in (3, 1, 2, 4, 5) if IS_CONTROL else (3, 1, 2):
            cluster[number].start(cluster[3].address)
        require_setup(wait_until(lambda: cluster[2].fetch_page("/ready")[0], 30), "server 2 did not start")
        if "--shards 0,1" in wait_for_listing(cluster, "--shards 0,1", 20):
            log_event(cluster.run_checked("accept-loss", *confirm_loss(cluster, "0,1")))
        else:
            for number in (4, 5):
                if not cluster[number].is_running():
                    cluster[number].start()
        write_keys(cluster[1], "after-loss")
        for number in (4, 5):
            if not cluster[number].is_running():
                cluster[number].start()
        require_setup(wait_until(lambda: cluster[5].fetch_page("/ready")[0], 30), "server 5 did not start")
        time.sleep(15)
        values = {number: wait_for_reply(server, 3, "GET", KEYS[0]) for number, server in cluster.servers.items()}
        log_event(cluster.run_command("status", "--check"))
        return "before-loss" in values.values(), f"GET by server after the acknowledged 'after-loss': {values}"


run_script(run_scenario)
