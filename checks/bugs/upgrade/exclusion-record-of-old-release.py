# resources: cpus=2 memory_gb=2 seconds=200 tmpfs

"""With one empty disk, a group loses no commit, whichever release ends an exclusion record of 1.2.0.

Server 3 crashes, server 1 stops with SIGTERM and so leaves a record at server 2, and server 2 crashes. Then one of them
is upgraded from OLD_LAUNCHER. A payment commits without server 2. Server 3 crashes, server 1 gets an empty disk, and
servers 1 and 2 start on 1.2.0, which recovers from a record's holder alone. Then server 3 returns.
The last case has only the new release, and so no record. There is no control.
"""

import os
import signal
import time

from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.resp import RespError
from checks.harness.script import Result, get_launcher, log_event, require_setup, run_script, wait_or_fail

OLD_LAUNCHER = os.environ["OLD_LAUNCHER"]
KEYS, EXPECTED_VALUES = ("balance", "payment:1"), ["600", "COMMITTED"]
# Voters exclude a silent one after about 2 s.
EXCLUSION_SECONDS = 6


def start_server(cluster: ProcessCluster, number: int, launcher: str) -> None:
    cluster.launcher = launcher
    cluster[number].start()
    cluster.launcher = get_launcher()


def wait_for_record(cluster: ProcessCluster) -> None:
    wait_or_fail(lambda: "exclusion record" in cluster.run_command("status")[1], 60, "the wait for the holder")


def upgrade_author(cluster: ProcessCluster) -> None:
    start_server(cluster, 1, get_launcher())
    start_server(cluster, 3, get_launcher())
    wait_for_record(cluster)
    # If this released the author, the holder would keep the record.
    if cluster.run_command("trust-disk", "--server", 1)[0] != 0:
        start_server(cluster, 2, OLD_LAUNCHER)
        cluster.wait_until_healthy()
        cluster[2].stop()


def upgrade_holder(cluster: ProcessCluster) -> None:
    start_server(cluster, 1, OLD_LAUNCHER)
    start_server(cluster, 3, OLD_LAUNCHER)
    wait_for_record(cluster)
    start_server(cluster, 2, get_launcher())
    cluster.wait_until_healthy()
    cluster[2].stop()


def restart_without_record(cluster: ProcessCluster) -> None:
    start_server(cluster, 1, get_launcher())
    start_server(cluster, 3, get_launcher())


def list_wrong_values(cluster: ProcessCluster, launcher: str) -> list[object]:
    reply = wait_for_reply(cluster[3], 40, "TXN.EXEC", "payment:1", "ADD", "balance", 500)
    require_setup(reply == "OK", f"the payment got {reply}")
    cluster[3].stop()
    cluster[1].erase_disk()
    cluster[1].delete_sync_counter()
    start_server(cluster, 2, launcher)
    start_server(cluster, 1, launcher)
    early_values = wait_for_reply(cluster[2], 25, "MGET", *KEYS)
    log_event("without server 3:", early_values)
    replies = [] if isinstance(early_values, RespError) else [early_values]
    start_server(cluster, 3, launcher)
    cluster.wait_until_healthy()
    for number in (2, 3, 1):
        cluster.choose_leader(1, number)
        replies.append(wait_for_reply(cluster[2], 20, "MGET", *KEYS))
    return [values for values in replies if values != EXPECTED_VALUES]


def check_promise() -> Result:
    cases = (upgrade_author, OLD_LAUNCHER), (upgrade_holder, OLD_LAUNCHER), (restart_without_record, get_launcher())
    for restart_servers, launcher in cases:
        cluster = ProcessCluster("abc", 1, "--no-balancing")
        cluster.launcher = launcher
        with cluster:
            require_setup(wait_for_reply(cluster[1], 20, "SET", "balance", 100) == "OK", "SET failed")
            cluster[3].stop()
            time.sleep(EXCLUSION_SECONDS)
            cluster[1].stop(signal.SIGTERM)
            cluster[2].stop()
            restart_servers(cluster)
            if wrong_values := list_wrong_values(cluster, launcher):
                return True, f"{restart_servers.__name__}: {KEYS} were {wrong_values}, not {EXPECTED_VALUES}"
    return False, f"every leader had the payment in all {len(cases)} cases"


run_script(check_promise)
