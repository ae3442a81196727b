# resources: cpus=3 memory_gb=4 seconds=30

"""`accept-loss` must resume a cluster whose only surviving copy is an image from before its growth.

One server grows to three. All three disks are lost, and server 1 gets its earlier image back. Servers 2 and 3 start with empty
disks. The script deletes the growth record only if the messages lead to it. --control deletes it before the start.
"""
import re

import os, shutil, signal, time

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def accept_losses(cluster):
    listing = cluster.run_command("accept-loss", connect=cluster[1].address)[1]
    if "repeat the command with " in listing:
        options = listing.split("repeat the command with ")[1].split()
        log_event(cluster.run_command("accept-loss", *options, connect=cluster[1].address))
    return wait_until(lambda: cluster[1].fetch_page("/ready")[0] == 200, 3)


def find_growth_record(cluster):
    """Returns the file that server 1's log names, if `accept-loss` refers to that log."""
    if "growth record that this server's log names" not in cluster.run_command("accept-loss", connect=cluster[1].address)[1]:
        return None
    match = re.search(r"growth record (/\S+)", cluster[1].log_file.read_text())
    return match and match[1]


def run_scenario():
    with ProcessCluster("a", 1) as cluster:
        first, image = cluster[1], cluster.root / "image"
        write_keys(first, "old")
        first.stop(signal.SIGTERM)
        shutil.copytree(first.data_directory, image)
        first.start().wait_until_ready()
        for zone in "bc":
            cluster.join_server(zone)
        require_setup(wait_until(lambda: all(len(shard["replicas"]) == 3 for shard in cluster.get_status()["shards"]), 60),
                      "the groups did not get three voters")
        write_keys(first, "current")
        seeds = cluster.format_addresses()
        for server in cluster.servers.values():
            server.erase_disk()
        shutil.copytree(image, first.data_directory)
        if IS_CONTROL:
            shutil.rmtree(first.state_directory)
        for server in cluster.servers.values():
            server.start(seeds)
        if not IS_CONTROL and (record_path := wait_until(lambda: find_growth_record(cluster), 30)):
            os.remove(record_path)
            first.stop(signal.SIGTERM)
            first.start(seeds)
        time.sleep(6)
        wait_until(lambda: accept_losses(cluster), 25)
        if first.fetch_page("/ready")[0] != 200:
            for command in ["accept-loss"], ["trust-disk", "--server", 1], ["status"]:
                log_event(f"{command}: {cluster.run_command(*command, connect=first.address)}")
        is_resumed = wait_until(lambda: has_keys(first, "old"), 5)
        return not is_resumed, f"/ready: {[server.fetch_page('/ready') for server in cluster.servers.values()]}"


run_script(run_scenario)
