# resources: cpus=3 memory_gb=4 seconds=30

"""During an upgrade, the tombstone of a server of release 1.0.0 must not delete a last copy on an upgraded server.

OLD_LAUNCHER is the launcher of release 1.0.0. --control upgrades the server with the tombstone too.
"""
import os, signal, time

from checks.harness.process_cluster import KEYS, ProcessCluster, wait_for_reply, write_keys
from checks.harness.recovery_scenarios import wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script


def run_scenario():
    cluster = ProcessCluster("abc", 1, "--no-balancing")
    new_launcher, cluster.launcher = cluster.launcher, os.environ["OLD_LAUNCHER"]
    with cluster:
        cluster.launcher = new_launcher
        for number in (1, 2, 3) if IS_CONTROL else (2, 3):
            cluster[number].stop(signal.SIGTERM)
            cluster[number].start().wait_until_ready()
        cluster.join_server("c")
        cluster.join_server("a")
        write_keys(cluster[3], "committed")
        time.sleep(2)
        cluster[3].stop()
        for number in (3, 1):
            cluster.run_checked("drain", "--server", number, "--timeout-seconds", 60)
        time.sleep(4)
        for number in (2, 4, 5):
            cluster[number].erase_disk()
        for number in (3, 2, 4, 5):
            cluster[number].start(cluster[1].address)
        listing = wait_for_listing(cluster, " --shards 0,1")
        require_setup(" --shards 0,1" in listing, f"accept-loss does not list both groups: {listing}")
        log_event(cluster.run_command("accept-loss", *listing.split("repeat the command with ")[1].split())[1])
        reply = wait_for_reply(cluster[2], 30, "GET", KEYS[0])
        return reply != "committed", f"GET returned {reply!r}; server 3 had 'committed' on an intact disk"


run_script(run_scenario)
