"""The only open scan of a cluster survives the loss of its shard's leader.

Before it, 16 scans ended with TXN.COMMIT while the shard was between two leaders, so no leader got their releases.
--control: those scans end just before that failover.
"""
from common import *


def find_leader_index(cluster):
    leader_id = cluster.get_status()["shards"][1]["leader_id"]
    return [server["id"] for server in cluster.servers].index(leader_id)


def begin_scan(connection):
    token = connection.call_checked("TXN.BEGIN", "READONLY")[0]
    return token, connection.call_checked("TXN.SCAN", token, "account:", 0, "COUNT", 10)[0]


def run_scenario():
    with Cluster("--shards", 1, "--server-option", "no-balancing=true") as cluster:
        leader_index = find_leader_index(cluster)
        connection = Connection(cluster.ports[leader_index - 1])
        call_until_accepted(connection, "MSET", *[word for index in range(100) for word in (f"account:{index}", 1)])
        tokens = [begin_scan(connection)[0] for _ in range(16)]
        if not IS_CONTROL:
            cluster.send_signal(leader_index, signal.SIGSTOP)
        for token in tokens:
            connection.call_checked("TXN.COMMIT", token)
        time.sleep(0.5)
        cluster.send_signal(leader_index, signal.SIGSTOP)
        call_until_accepted(connection, "SET", "other", 1)
        cluster.send_signal(leader_index, signal.SIGCONT)
        time.sleep(5)
        leader_index = find_leader_index(cluster)
        connection = Connection(cluster.ports[leader_index - 1])
        token, cursor = begin_scan(connection)
        cluster.stop_server(leader_index)
        page = connection.call("TXN.SCAN", token, "account:", cursor, "COUNT", 100)
        has_failed = isinstance(page, RespError)
        return has_failed, f"the second page of the only open scan: {page if has_failed else f'{len(page[1]) // 2} keys'}"


run_script(run_scenario)
