# resources: cpus=1 memory_gb=1.5 seconds=35

"""The only open scan of a cluster survives the loss of its shard's leader.

Before it, 16 scans ended with TXN.COMMIT while the shard was between two leaders, so no leader got their releases.
--control: those scans end just before that failover.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script


def find_leader_index(cluster):
    leader_id = cluster.get_status()["shards"][1]["leader_id"]
    return [server["id"] for server in cluster.servers].index(leader_id)


def begin_scan(connection):
    token = connection.call_checked("TXN.BEGIN", "READONLY")[0]
    return token, connection.call_checked("TXN.SCAN", token, "account:", 0, "COUNT", 10)[0]


def run_scenario():
    with LocalCluster("--shards", 1, "--server-option", "no-balancing=true", uses_optimizing_jit=True) as cluster:
        leader_index = find_leader_index(cluster)
        connection = Connection(cluster.ports[leader_index - 1], 90)
        connection.call_until_success("MSET", *[word for index in range(100) for word in (f"account:{index}", 1)], attempt_count=200, interval_seconds=0.05)
        tokens = [begin_scan(connection)[0] for _ in range(16)]
        if not IS_CONTROL:
            cluster.send_signal(leader_index, signal.SIGSTOP)
        for token in tokens:
            connection.call_checked("TXN.COMMIT", token)
        time.sleep(0.5)
        cluster.send_signal(leader_index, signal.SIGSTOP)
        connection.call_until_success("SET", "other", 1, attempt_count=200, interval_seconds=0.05)
        cluster.send_signal(leader_index, signal.SIGCONT)
        time.sleep(5)
        leader_index = find_leader_index(cluster)
        connection = Connection(cluster.ports[leader_index - 1], 90)
        token, cursor = begin_scan(connection)
        cluster.stop_server(leader_index)
        page = connection.call("TXN.SCAN", token, "account:", cursor, "COUNT", 100)
        has_failed = isinstance(page, RespError)
        return has_failed, f"the second page of the only open scan: {page if has_failed else f'{len(page[1]) // 2} keys'}"


run_script(run_scenario)
