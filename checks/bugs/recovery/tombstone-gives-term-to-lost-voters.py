# resources: cpus=1 memory_gb=2.5 seconds=95 tmpfs

"""Voters of a lost log must not replace the log that `accept-loss` resumed.

Servers 4 and 5 replace 1 and 2 while 3 is down. Servers 1 and 2 lose their disks, and `accept-loss` resumes from server 3.
Server 3 is then drained to server 6, so it has a tombstone with a term of the new epoch. Servers 4 and 5 return after a reboot.
They are cut off from the new voters for their first 7 s. --control leaves out the drain of server 3.
"""
import re

import collections, threading, time

from checks.harness.process_cluster import KEYS, ProcessCluster, try_command, wait_for_reply, write_keys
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
        write_keys(cluster[3], "current")
        cluster.join_server("c")
        if not IS_CONTROL:
            cluster.run_checked("drain", "--server", 3, "--timeout-seconds", 60)
        cluster.wait_until_healthy()
        log_event(cluster.run_command("status")[1])
        for server in joiners:
            server.block_peers([1, 2, 104])
            server.start()
        time.sleep(7)
        for server in joiners:
            server.block_peers([])
        time.sleep(8)
        acknowledged_keys, stale_counts, deadline = [], collections.Counter(), time.monotonic() + 15

        def run_client(server):
            while time.monotonic() < deadline:
                stale_counts[server.number] += try_command(server, "GET", KEYS[0]) == "lost"
                key = f"server-{server.number}:{time.monotonic()}"
                if try_command(server, "SET", key, 1) == "OK":
                    acknowledged_keys.append(key)
                time.sleep(0.2)

        clients = [threading.Thread(target=run_client, args=(server,)) for server in cluster.servers.values()]
        for client in clients:
            client.start()
        for client in clients:
            client.join()
        missing_counts, lost_leaderships = {}, []
        for number, server in cluster.servers.items():
            values = wait_for_reply(server, 2, "MGET", *acknowledged_keys)
            if isinstance(values, list) and None in values:
                missing_counts[number] = values.count(None)
            log_event(f"server {number}: exit code {server.process.poll()}, /ready {server.fetch_page('/ready')}, "
                      f"GET {try_command(server, 'GET', KEYS[0])!r}")
        for server in joiners:
            lost_leaderships += re.findall(r"Server \d+ leads group \d+ in term \d{7}", server.log_file.read_text())
        for number in 1, 5:
            log_event(cluster.run_command("status", connect=cluster[number].address)[1])
        return bool(missing_counts or +stale_counts or lost_leaderships), (
            f"of {len(acknowledged_keys)} acknowledged keys, servers lack {missing_counts}; stale reads {dict(+stale_counts)}; "
            f"leaders with the lost log: {lost_leaderships}")


run_script(run_scenario)
