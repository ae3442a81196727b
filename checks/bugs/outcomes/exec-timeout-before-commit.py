# resources: cpus=1 memory_gb=2 seconds=15 tmpfs

"""After a TXN.EXEC got TXN_TIMEOUT ("not committed", not retryable), no copy of it may commit.

A transaction holds the payers' balances. A client sends each TXN.EXEC with TIMEOUT 2000 to a paused server, gets no reply within 1 s, and
resends it to another server. After that reply the locks are released, and the server continues.
With --no-fault no server is paused, and the first copy has the default timeout. With --control the first copy is not sent.
"""
import collections, signal, sys, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

PAYMENT_COUNT = 12
HAS_FAULT = "--no-fault" not in sys.argv


def create_payment(index, *options):
    return ["TXN.EXEC", f"{{c{index}}}:payment", *options, "ADDMIN", f"{{c{index}}}:source", -10, 0, "ADD", f"{{c{index}}}:target", 10]


def check_promise():
    with LocalCluster("--shards", 3) as cluster:
        indexes, holder = range(PAYMENT_COUNT), Connection(cluster.ports[1])
        for index in indexes:
            holder.call_until_success("MSET", f"{{c{index}}}:source", 100, f"{{c{index}}}:target", 0)
        first_connections = [Connection(cluster.ports[0]) for _ in indexes]
        assert all(connection.call("PING") == "PONG" for connection in first_connections)
        if HAS_FAULT:
            cluster.send_signal(0, signal.SIGSTOP)
            time.sleep(4)
        token = holder.call_until_success("TXN.BEGIN", "GETFORUPDATE", *(f"{{c{index}}}:source" for index in indexes))[0]
        for index in () if IS_CONTROL else indexes:
            first_connections[index].send_commands(create_payment(index, *(("TIMEOUT", 2000) if HAS_FAULT else ())))
        time.sleep(1)
        second_connections = [Connection(cluster.ports[2]) for _ in indexes]
        for index in indexes:
            second_connections[index].send_commands(create_payment(index, "TIMEOUT", 2000))
        outcomes = [get_outcome(connection.read_reply()) for connection in second_connections]
        assert holder.call("TXN.ROLLBACK", token) == "OK"
        time.sleep(1)
        cluster.send_signal(0, signal.SIGCONT)
        time.sleep(5)
        targets = holder.call_until_success("MGET", *(f"{{c{index}}}:target" for index in indexes))
        counts = collections.Counter((outcome, int(target) // 10) for outcome, target in zip(outcomes, targets))
        return ("TXN_TIMEOUT", 1) in counts, f"payments by (reply to the resend, times applied): {dict(counts)}"


run_script(check_promise)
