# resources: cpus=1 memory_gb=2 seconds=70 tmpfs

"""Before `upgrade finalize`, `accept-loss` must resume a survivor that missed the replacement of both other voters.

LAUNCHER_1_1 is the launcher of release 1.1.0. --control finalizes the upgrade before the loss.
"""
import os, signal, subprocess, time

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.recovery_scenarios import wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script


def run_scenario():
    cluster = ProcessCluster("abc", 1, "--no-balancing")
    new_launcher, cluster.launcher = cluster.launcher, os.environ["LAUNCHER_1_1"]
    with cluster:
        cluster.launcher = new_launcher
        for number in (1, 2, 3):
            cluster[number].stop(signal.SIGTERM)
            cluster[number].start().wait_until_ready()
        if IS_CONTROL:
            subprocess.run([new_launcher, "upgrade", "finalize", "--connect", cluster.format_addresses()], check=True, timeout=60)
        cluster.join_server("a")
        cluster.join_server("b")
        write_keys(cluster[3], "committed")
        time.sleep(2)
        cluster[3].stop()
        for number in (1, 2):
            cluster.run_checked("drain", "--server", number, "--timeout-seconds", 60)
        time.sleep(2)
        for number in (4, 5):
            cluster[number].erase_disk()
        for number in (3, 4, 5):
            cluster[number].start()
        require_setup("--shards 0,1" in wait_for_listing(cluster, "--shards 0,1"), "accept-loss does not list both groups")
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            listing = cluster.run_command("accept-loss")[1]
            if "repeat the command with " in listing:
                log_event(cluster.run_command("accept-loss", *listing.split("repeat the command with ")[1].split())[1])
            time.sleep(4)
            if has_keys(cluster[3], "committed"):
                return False, "all keys are readable"
        finalization = subprocess.run(
            [new_launcher, "upgrade", "finalize", "--connect", cluster.format_addresses()], capture_output=True, text=True, timeout=90)
        log_event(f"upgrade finalize exits with {finalization.returncode}: {finalization.stdout}{finalization.stderr}")
        return True, f"40 s after accept-loss, it prints {listing!r}; unhealthy shards: {cluster.list_unhealthy_shards()}"


run_script(run_scenario)
