# resources: cpus=1 memory_gb=2 seconds=25 tmpfs

"""The victim of a deadlock is its youngest member, and a retry eventually wins, whatever the wall clocks say.

The wall clock of server 1 is 10 minutes ahead for 3 s, and is then corrected. Afterwards a RESP transaction on server 1
deadlocks with one that begins 200 ms later on server 2, and is retried with RETRY. With --control the clock stays right.
It needs libfaketime.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, encode_command, get_outcome
from checks.harness.script import IS_CONTROL, run_script

ATTEMPT_COUNT = 20


def check():
    with LocalCluster() as cluster:
        cluster.send_signal(0, signal.SIGKILL)
        time.sleep(1)
        cluster.start_server_with_clock(0, 0, heap_mb=512)
        cluster.wait_until_ready(0)
        older, younger = Connection(cluster.ports[0]), Connection(cluster.ports[1])
        cluster.set_clock_offset(0, 0 if IS_CONTROL else 600)
        time.sleep(3)
        older.call("TXN.ROLLBACK", older.call("TXN.BEGIN")[0])
        cluster.set_clock_offset(0, 0)
        time.sleep(12)
        retry_option, outcomes = [], []
        while len(outcomes) < ATTEMPT_COUNT and "OK" not in outcomes:
            older_token = older.call("TXN.BEGIN", *retry_option)[0]
            older.call("TXN.GETFORUPDATE", older_token, "a")
            time.sleep(0.2)
            younger_token = younger.call("TXN.BEGIN")[0]
            younger.call("TXN.GETFORUPDATE", younger_token, "b")
            younger.socket.sendall(encode_command(["TXN.GETFORUPDATE", younger_token, "a"]))
            outcomes.append(get_outcome(older.call("TXN.GETFORUPDATE", older_token, "b")))
            younger.read_reply()
            younger.call("TXN.ROLLBACK", younger_token)
            older.call("TXN.ROLLBACK", older_token)
            retry_option = ["RETRY", older_token]
        return "DEADLOCK" in outcomes, f"the oldest transaction got DEADLOCK in {outcomes.count('DEADLOCK')} of {len(outcomes)} attempts"


run_script(check)
