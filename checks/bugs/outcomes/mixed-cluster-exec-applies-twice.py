# resources: cpus=1 memory_gb=2 seconds=35 tmpfs

"""Copies of a TXN.EXEC that start within half of the record's TTL apply at most once, also during a rolling upgrade.

LAUNCHER_1_1 (release 1.1.0) creates the cluster, and server 1 restarts with LAUNCHER. Its payments with EX 6 commit, and are
resent at once while a transaction locks their accounts for 7.5 s. With --control all servers are upgraded.
"""
import collections, os, signal, sys, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

PAYMENT_COUNT = 24


def check_promise():
    with LocalCluster("--shards", 6, launcher=os.environ["LAUNCHER_1_1"]) as cluster:
        cluster.launcher = sys.argv[1]
        for index in range(3 if IS_CONTROL else 1):
            cluster.send_signal(index, signal.SIGTERM)
            wait_or_fail(lambda: not cluster.is_running(index), 30, "the server's exit")
            cluster.start_servers("--server", cluster.servers[index]["id"])
        time.sleep(2)
        holder, indexes = Connection(cluster.ports[1]), range(PAYMENT_COUNT)
        connections = [Connection(cluster.ports[0]) for _ in indexes]
        accounts = [f"{{c{index}}}:account" for index in indexes]
        commands = [["TXN.EXEC", f"{{c{index}}}:payment", "EX", 6, "ADD", accounts[index], 10] for index in indexes]
        holder.call_until_success("MSET", *(word for key in accounts for word in (key, 0)))
        start_time = time.monotonic()
        for connection, command in zip(connections, commands):
            connection.send_commands(command)
        assert all(connection.read_reply() == "OK" for connection in connections)
        token = holder.call("TXN.BEGIN", "GETFORUPDATE", *accounts)[0]
        for connection, command in zip(connections, commands):
            connection.send_commands(command)
        assert time.monotonic() - start_time < 2.5
        time.sleep(7.5)
        holder.call("TXN.ROLLBACK", token)
        outcomes = [get_outcome(connection.read_reply()) for connection in connections]
        counts = collections.Counter(zip(outcomes, (int(value) // 10 for value in holder.call_until_success("MGET", *accounts))))
        return any(count > 1 for _, count in counts), f"payments by (reply to the resend, times applied): {dict(counts)}"


run_script(check_promise)
