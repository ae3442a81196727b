# resources: cpus=1 memory_gb=2 seconds=20 tmpfs

"""A TXN.EXEC that waited in a paused server's socket must not apply after its resend's record has expired.

The server is paused for 12 s, and the record expires after 10 s. After the pause the command waits 2.5 s behind an earlier
payment of the same customer, and the server is paused again for 0.5 s. --control omits that second pause.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, create_expiry
from checks.harness.script import IS_CONTROL, run_script

EARLIER_PAYMENT = ["TXN.EXEC", "earlier", "EX", 86400, "ADDMIN", "customer", -1, 0, "ADD", "merchant", 1]
OPERATIONS = ["ADDMIN", "customer", -100, 0, "ADD", "merchant", 100]


def check_promise():
    with LocalCluster("--shards", 3) as cluster:
        paused, other = Connection(cluster.ports[0]), Connection(cluster.ports[1])
        paused.call_until_success("SET", "customer", 1000)
        cluster.send_signal(0, signal.SIGSTOP)
        time.sleep(2)
        payment = ["TXN.EXEC", "payment", *create_expiry(10), *OPERATIONS]
        paused.send_commands(EARLIER_PAYMENT, payment)
        start = time.monotonic()
        other.call_until_success(*payment)
        resend_seconds = time.monotonic() - start
        assert resend_seconds < 2, f"the resend took {resend_seconds:.1f} s"
        time.sleep(12 - resend_seconds)
        token = other.call_until_success("TXN.BEGIN", "GETFORUPDATE", "customer")[0]
        cluster.send_signal(0, signal.SIGCONT)
        time.sleep(1.5)
        if not IS_CONTROL:
            cluster.send_signal(0, signal.SIGSTOP)
        time.sleep(0.5)
        cluster.send_signal(0, signal.SIGCONT)
        time.sleep(0.5)
        other.call("TXN.ROLLBACK", token)
        replies = [paused.read_reply() for _ in range(2)]
        apply_count = int(other.call_until_success("GET", "merchant")) // 100
        return apply_count != 1, (f"the payment applied {apply_count} times; its resend got OK after {resend_seconds:.2f} s; "
                                  f"the paused server answered {[reply[:90] for reply in replies]}")


run_script(check_promise)
