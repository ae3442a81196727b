# resources: cpus=3 memory_gb=1.5 seconds=25

"""A snapshot that sees a commit must see one that was acknowledged 200 ms before that commit began.

In a healthy cluster, server 1 is paused for about 250 ms while it reads another connection's pipeline. That causes no election. During the pause,
a snapshot begins and "debit" is written through server 2. 200 ms later, "credit" is sent to server 1. This is tried up to 20 times.
--control delays the pause until server 1 is idle.
"""
import os, signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, encode_command
from checks.harness.script import IS_CONTROL, run_script
from checks.harness.slots import compute_slot

PING_COUNT = 6000


def find_key(prefix, shards, leader_id):
    shard = next(shard for shard in shards if shard["leader_id"] == leader_id)
    return next(key for key in (f"{prefix}:{index}" for index in range(200)) if shard["first_slot"] <= compute_slot(key) < shard["end_slot"])


def check_promise():
    with LocalCluster("--shards", 3, "--server-option", "no-balancing=true") as cluster:
        shards = cluster.spread_leaders()
        pid, paused, other = cluster.servers[0]["pid"], Connection(cluster.ports[0]), Connection(cluster.ports[1])
        busy = Connection(cluster.ports[0])
        pings = encode_command(["PING"]) * PING_COUNT
        for trial_index in range(20):
            credit_key, debit_key = find_key(f"credit:{trial_index}", shards, 1), find_key(f"debit:{trial_index}", shards, 2)
            paused.call_until_success("SET", credit_key, "old")
            other.call_until_success("SET", debit_key, "old")
            time.sleep(0.5)
            os.kill(pid, signal.SIGSTOP)  # For 10 ms, so that both sockets are readable in one turn, as on a loaded server.
            time.sleep(0.01)
            busy.socket.sendall(pings)
            paused.send_commands(["PING"])
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.1 if IS_CONTROL else (0.0002, 0.0005, 0.001)[trial_index % 3])
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.02)
            token = other.call("TXN.BEGIN", "READONLY", "GET", debit_key)[0]
            assert other.call("SET", debit_key, "new") == "OK"
            time.sleep(0.2)
            paused.send_commands(["SET", credit_key, "new"])
            os.kill(pid, signal.SIGCONT)
            assert [paused.read_reply(), paused.read_reply()] == ["PONG", "OK"]
            assert {busy.read_reply() for _ in range(PING_COUNT)} == {"PONG"}
            values = other.call("TXN.GET", token, debit_key, credit_key)
            other.call("TXN.ROLLBACK", token)
            if values == ["old", "new"]:
                return True, f"trial {trial_index + 1}: a snapshot has the credit, but not the debit that was acknowledged 200 ms before it began"
        return False, f"the last snapshot has {values}"


run_script(check_promise)
