# resources: cpus=1 memory_gb=3 seconds=95

"""Voters of a lost log must not replace the log that `accept-loss` resumed, also while a member replaces its disk.

Servers 4 and 5 replace 1 and 2 while 3 is down. Servers 1 and 2 lose their disks, and `accept-loss` resumes from server 3.
Later server 3 loses its disk. Servers 4 and 5 return after a reboot, while it receives its snapshot. No link is cut.
--control restarts server 3 on its disk.
"""
import re

import time

from checks.harness.process_cluster import KEYS, ProcessCluster, wait_for_reply, write_keys
from checks.harness.recovery_scenarios import count_log_lines, write_padding
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def accept_losses(cluster):
    listing = cluster.run_command("accept-loss", connect=cluster[3].address)[1]
    if "repeat the command with " in listing:
        options = listing.split("repeat the command with ")[1].split()
        log_event(cluster.run_command("accept-loss", *options, connect=cluster[3].address)[1])
    return wait_until(lambda: all(cluster[number].fetch_page("/ready")[0] == 200 for number in (1, 2, 3)), 4)


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        write_keys(cluster[1], "first")
        time.sleep(2)
        cluster[3].stop()
        joiners = [cluster.join_server(zone) for zone in "ab"]
        write_keys(cluster[1], "lost")
        connection = cluster[1].connect()
        for index in range(1000):
            connection.call("SET", "padding", index)
        for number in 1, 2:
            cluster.run_checked("drain", "--server", number, "--timeout-seconds", 60)
        time.sleep(2)
        for server in joiners:
            server.stop()
            server.delete_sync_counter()
        for number in 1, 2:
            cluster[number].erase_disk()
        for number in 3, 1, 2:
            cluster[number].start()
        require_setup(wait_until(lambda: accept_losses(cluster), 80), "accept-loss did not resume the groups")
        for prefix in "abc":
            write_padding(cluster[1], prefix)
        write_keys(cluster[1], "current")
        cluster.wait_until_healthy()
        cluster[3].stop()
        if not IS_CONTROL:
            cluster[3].erase_disk()
        start_count = count_log_lines(cluster[3], "Running as server")
        cluster[3].start()
        require_setup(wait_until(lambda: count_log_lines(cluster[3], "Running as server") > start_count, 30), "server 3 did not start")
        for server in joiners:
            server.start()
        time.sleep(15)
        results = {}
        for number, server in cluster.servers.items():
            results[number] = wait_for_reply(server, 5, "GET", KEYS[0])
            log_event(f"server {number}: exit code {server.process.poll()}, /ready {server.fetch_page('/ready')}, GET {results[number]!r}")
        lost_leaderships = [line for server in joiners
                            for line in re.findall(r"Server \d+ leads group \d+ in term \d{7}", server.log_file.read_text())]
        log_event(cluster.run_command("status", connect=cluster[1].address)[1])
        return set(results.values()) != {"current"}, (
            f"expected 'current' from every server, got {results}; leaders with the lost log: {lost_leaderships}")


run_script(run_scenario)
