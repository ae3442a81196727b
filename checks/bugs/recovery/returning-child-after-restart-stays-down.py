# resources: cpus=1 memory_gb=1.5 seconds=90 tmpfs

"""Slots that serve after `accept-loss` and a rolling restart must stay available when a stopped server returns.

Server 3 misses a split and the move to server 4. Servers 1 and 2 lose their disks, and the loss is accepted while 4 is down.
--control omits the rolling restart.
"""
import collections, signal, time

from checks.harness.process_cluster import KEYS, ProcessCluster, has_keys, try_command, write_keys
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.resp import RespError
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def accept_listed_losses(cluster):
    listing = cluster.run_command("accept-loss")[1]
    if "repeat the command with " in listing:
        log_event(cluster.run_command("accept-loss", *listing.split("repeat the command with ")[1].split())[1])


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("c")
        write_keys(cluster[2], "before-loss")
        time.sleep(2)
        cluster[3].stop()
        cluster.run_checked("split", "--slot", 32768)
        cluster.run_checked("drain", "--server", 3, "--timeout-seconds", 60)
        time.sleep(2)
        cluster[4].stop()
        for number in (1, 2):
            cluster[number].erase_disk()
        for number in (3, 1, 2):
            cluster[number].start(cluster[3].address)
        require_setup("--shards 0,1" in wait_for_listing(cluster, "--shards 0,1"), "accept-loss does not list both groups")
        log_event(cluster.run_checked("accept-loss", *confirm_loss(cluster, "0,1")))
        cluster.wait_until_healthy()
        write_keys(cluster[1], "after-loss")
        require_setup(has_keys(cluster[2], "after-loss"), "the new values are not readable")
        for number in () if IS_CONTROL else (1, 2, 3):
            cluster[number].stop(signal.SIGTERM)
            cluster[number].start().wait_until_ready()
        cluster.wait_until_healthy()
        log_event("all shards are healthy, and one MSET of all keys is acknowledged; server 4 starts")
        cluster[4].start()
        require_setup(wait_until(lambda: cluster[4].fetch_page("/ready")[0], 30), "server 4 did not start")
        time.sleep(8)
        log_event(cluster.list_unhealthy_shards())
        deadline = time.monotonic() + 25
        while isinstance(values := try_command(cluster[1], "MGET", *KEYS), RespError) and time.monotonic() < deadline:
            accept_listed_losses(cluster)
            time.sleep(3)
        result = values if isinstance(values, RespError) else dict(collections.Counter(values))
        return values != ["after-loss"] * len(KEYS), f"the keys of the MSET read as {result}"


run_script(run_scenario)
