# resources: cpus=1 memory_gb=2 seconds=85 tmpfs

"""No running server may exit when a server that was down during `accept-loss` returns with its intact disk.

Server 3 misses two splits and the move to server 4. Servers 1 and 2 lose their disks, and the loss is accepted while 4 is down.
--control omits the splits.
"""
import collections, time

from checks.harness.process_cluster import KEYS, ProcessCluster, has_keys, wait_for_reply, write_keys
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.resp import RespError
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("c")
        write_keys(cluster[2], "before-loss")
        time.sleep(2)
        cluster[3].stop()
        for slot in () if IS_CONTROL else (32768, 49152):
            cluster.run_checked("split", "--slot", slot)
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
        log_event("all shards are healthy, and one MSET of all keys is acknowledged; server 4 starts")
        cluster[4].start()
        require_setup(wait_until(lambda: cluster[4].fetch_page("/ready")[0], 30), "server 4 did not start")
        time.sleep(12)
        errors = {number: [line for line in server.log_file.read_text().splitlines() if "Exception" in line][-1:]
                  for number, server in cluster.servers.items() if not server.is_running()}
        values = wait_for_reply(cluster[3], 10, "MGET", *KEYS)
        result = values if isinstance(values, RespError) else dict(collections.Counter(values))
        log_event(cluster.list_unhealthy_shards())
        return bool(errors) or values != ["after-loss"] * len(KEYS), f"exited servers: {errors}; the keys read as {result}"


run_script(run_scenario)
