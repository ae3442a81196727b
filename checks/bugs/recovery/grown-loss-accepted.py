# resources: cpus=1 memory_gb=2 seconds=80 tmpfs

"""`accept-loss` must not accept a larger loss than it has listed.

Servers 3 and 1 miss their drains, and all voters lose their disks. Server 1 has the newer copy, and loses it after the listing.
--control keeps that copy.
"""
import time

from checks.harness.process_cluster import KEYS, ProcessCluster, wait_for_reply, write_keys
from checks.harness.recovery_scenarios import wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def get_arguments(listing):
    require_setup(" --shards 0,1" in listing, f"accept-loss does not list both groups: {listing}")
    return listing.split("repeat the command with ")[1].split()


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("c")
        cluster.join_server("a")
        for number, value in ((3, "older"), (1, "newer")):
            write_keys(cluster[2], value)
            time.sleep(2)
            cluster[number].stop()
            cluster.run_checked("drain", "--server", number, "--timeout-seconds", 60)
        for number in (2, 4, 5):
            cluster[number].erase_disk()
        for number in (1, 3):
            cluster[number].start()
            require_setup(wait_until(lambda: cluster[number].fetch_page("/ready")[0], 30), f"server {number} did not start")
        for number in (2, 4, 5):
            cluster[number].start(cluster[1].address)
        arguments = get_arguments(wait_for_listing(cluster, " --shards 0,1"))
        if not IS_CONTROL:
            cluster[1].erase_disk()
            cluster[1].start(cluster[2].address)
            time.sleep(5)  # The replies of the lost disk expire.
            new_arguments = get_arguments(wait_for_listing(cluster, " --shards 0,1"))
            for outdated_arguments in (arguments, ["--shards", "0,1"]):
                exit_code, output = cluster.run_command("accept-loss", *outdated_arguments)
                if exit_code == 0:
                    return True, f"accept-loss {outdated_arguments} accepted the larger loss: {output}"
            arguments = new_arguments
        log_event(cluster.run_checked("accept-loss", *arguments))
        reply = wait_for_reply(cluster[2], 30, "GET", KEYS[0])
        return reply != ("newer" if IS_CONTROL else "older"), f"GET returned {reply!r} after the acceptance of the listed loss"


run_script(run_scenario)
