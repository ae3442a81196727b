# resources: cpus=1 memory_gb=3 seconds=60

"""`accept-loss` must refuse a mixed cluster, and must work while two unrelated servers of the old release are down.

One that returns with the old release must exit, because it cannot quarantine a lost log.
LAUNCHER_1_1 is the launcher of release 1.1.0. --control leaves the unrelated servers running until they are upgraded.
"""

import os
import signal
import time

from checks.harness.process_cluster import KEYS, ProcessCluster, has_keys, try_command, write_keys
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.resp import RespError
from checks.harness.script import IS_CONTROL, Result, log_event, run_script, wait_until


def run_scenario() -> Result:
    old_launcher = os.environ["LAUNCHER_1_1"]
    cluster = ProcessCluster("abc", 1, "--no-balancing")
    new_launcher, cluster.launcher = cluster.launcher, old_launcher
    with cluster:
        unrelated = [cluster.join_server(zone) for zone in "ab"]
        write_keys(cluster[1], "before-loss")
        time.sleep(2)
        cluster.launcher = new_launcher
        for server in unrelated:
            server.stop(signal.SIGTERM)
            if IS_CONTROL:
                server.start()
        for number in 1, 2:
            cluster[number].erase_disk()
        for number in 1, 2:
            cluster[number].start()
        refusal = "servers [3] run a release without cluster epochs"
        if refusal not in (listing := wait_for_listing(cluster, refusal)):
            return True, f"with server 3 on the old release, accept-loss prints {listing!r}"

        cluster[3].stop(signal.SIGTERM)
        cluster[3].start()
        listing = wait_for_listing(cluster, "--shards 0,1")
        log_event(listing)
        if "--shards 0,1" not in listing or "finalizes the upgrade" not in listing:
            return True, f"accept-loss prints {listing!r}"
        log_event(cluster.run_checked("accept-loss", *confirm_loss(cluster, "0,1")))
        if not wait_until(lambda: has_keys(cluster[1], "before-loss"), 40):
            return True, f"the shard did not resume: {cluster.list_unhealthy_shards()}"
        write_keys(cluster[1], "after-loss")

        if not IS_CONTROL:
            cluster.launcher = old_launcher
            unrelated[0].start()
            deadline = time.monotonic() + 30
            while unrelated[0].is_running() and time.monotonic() < deadline:
                if not isinstance(reply := try_command(unrelated[0], "GET", KEYS[0]), RespError):
                    return True, f"a server of the old release exchanged messages with the new epoch: {reply!r}"
                time.sleep(0.05)
            if unrelated[0].is_running() or "too old for cluster version 3" not in unrelated[0].read_log():
                return True, f"a server of the old release did not stop: {unrelated[0].describe_exit()}"
            cluster.launcher = new_launcher
            for server in unrelated:
                server.start()
        for server in unrelated:
            server.wait_until_ready()
        is_readable = wait_until(lambda: all(has_keys(server, "after-loss") for server in cluster.list_servers()), 30)
        return not is_readable, f"all five servers return the values from after the loss: {is_readable}"


run_script(run_scenario)
