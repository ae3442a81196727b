# resources: cpus=1 memory_gb=2 seconds=25 tmpfs

"""After a command with a token gets an error, the transaction has ended: its locks are free and it cannot commit.

Two transactions begin on server 1. Each sends one read to server 3 as soon as that accepts connections after a restart.
With --control the reads are sent after server 3 has finished starting.
"""
import threading
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, get_outcome
from checks.harness.script import IS_CONTROL, run_script


def connect_when_listening(port):
    for _ in range(12000):
        try:
            return Connection(port)
        except OSError:
            time.sleep(0.005)
    raise TimeoutError(f"port {port} accepted no connection within 60 s")


def check():
    with LocalCluster("--server-option", "no-balancing=true") as cluster:
        cluster.send_signal(2, signal.SIGTERM)
        while cluster.is_running(2):
            time.sleep(0.1)
        time.sleep(1)
        owner = Connection(cluster.ports[0])
        tokens = [owner.call("TXN.BEGIN", "GETFORUPDATE", f"balance:{index}")[0] for index in range(2)]
        restart = threading.Thread(target=cluster.start_server, args=(2,))
        restart.start()
        forwarder = connect_when_listening(cluster.ports[2])
        if IS_CONTROL:
            restart.join()
            time.sleep(8)
        replies = [forwarder.call("TXN.GETFORUPDATE", token, f"limit:{index}") for index, token in enumerate(tokens)]
        print("reads at the restarted server:", replies)
        if not isinstance(replies[1], RespError):
            owner.call("TXN.ROLLBACK", tokens[1])
        commit = owner.call("TXN.COMMIT", tokens[0], "SET", "balance:0", 1)
        retry = owner.call("TXN.BEGIN", "LOCKTIMEOUT", 7000, "GETFORUPDATE", "balance:1")
        restart.join()
        commits_after_error = isinstance(replies[0], RespError) and commit == "OK"
        return commits_after_error or get_outcome(retry) == "LOCK_TIMEOUT", (
            f"read: {get_outcome(replies[0])}; TXN.COMMIT of that token: {get_outcome(commit)}; retry from TXN.BEGIN: {get_outcome(retry)}")


run_script(check)
