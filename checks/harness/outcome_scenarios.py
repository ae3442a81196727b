"""Steps that several scripts of checks/bugs/outcomes share."""

import signal
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.script import Result


def check_execute_during_pause(cluster: LocalCluster) -> Result:
    """Pauses one server for 9 s under calls with a record TTL of 5 s and a timeout of 3 s."""
    # After a restart, a server may lead no shard, and then gets no calls.
    leader_ids = [shard["leader_id"] for shard in cluster.get_status()["shards"][1:] if shard["leader_id"]]
    server_index = max(leader_ids, key=leader_ids.count) - 1
    program = cluster.start_java("ShortRecordTtl.java", cluster.addresses, 5, 3)
    assert program.stdout and program.stdout.readline().strip() == "STARTED"
    time.sleep(3)
    cluster.send_signal(server_index, signal.SIGSTOP)
    time.sleep(9)
    cluster.send_signal(server_index, signal.SIGCONT)
    time.sleep(3)
    output = program.communicate("\n", 60)[0]
    rows = [line.split()[2:] for line in output.splitlines() if line.startswith("COUNT execute ")]
    assert rows, output
    return any(int(row[1]) > 1 for row in rows), "delayed calls of execute: " + "; ".join(
        f"{call_count} got {outcome}, applied {apply_count}x" for outcome, apply_count, call_count in rows
    )
