# resources: cpus=1 memory_gb=2 seconds=25

"""A TXN.EXEC that waited in a paused server's socket applies twice if that server pauses again for 0.6 s.

A client pipelines 250 payouts from one account to a paused server. The last one's record expires after 16 s, and the client resends it at once through
another server. The first server resumes after that record has expired, and pauses again while it works through the pipeline.
--control: no second pause.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, create_expiry
from checks.harness.script import IS_CONTROL, run_script

EARLIER_PAYOUT_COUNT = 250
RECORD_TTL_SECONDS = 16
OPERATIONS = ("ADDMIN", "merchant", -1, 0, "ADD", "bank", 1)


def check_payout():
    with LocalCluster("--shards", 3, "--zone-rtt-ms", 4, heap_mb=512) as cluster:
        first, second = Connection(cluster.ports[0]), Connection(cluster.ports[1])
        first.call("SET", "merchant", 1_000_000)
        pipeline = [("TXN.EXEC", f"payout:{index}", "ADDMIN", "merchant", -1, 0, "ADD", f"bank:{index}", 1)
                    for index in range(EARLIER_PAYOUT_COUNT)]
        cluster.send_signal(0, signal.SIGSTOP)
        time.sleep(3)
        payout = ("TXN.EXEC", "payout", *create_expiry(RECORD_TTL_SECONDS), *OPERATIONS)
        pipeline.append(payout)
        start = time.monotonic()
        first.send_commands(*pipeline)
        resend_reply = second.call(*payout)
        resend_seconds = time.monotonic() - start
        if resend_reply != "OK" or resend_seconds > 3:
            raise RuntimeError(f"the resend got {resend_reply} after {resend_seconds:.1f} s")
        time.sleep(RECORD_TTL_SECONDS + 1)
        cluster.send_signal(0, signal.SIGCONT)
        resumed = time.monotonic()
        time.sleep(1.4)
        if not IS_CONTROL:
            cluster.send_signal(0, signal.SIGSTOP)
            time.sleep(0.6)
            cluster.send_signal(0, signal.SIGCONT)
        first_reply = [first.read_reply() for _ in pipeline][-1]
        pipeline_seconds = time.monotonic() - resumed
        balance = int(second.call("GET", "bank"))
        if balance == 1 and not 2.1 < pipeline_seconds < 7.4:
            raise RuntimeError(f"the pipeline took {pipeline_seconds:.1f} s; expected 2.1 to 7.4 s")
        return balance != 1, (f"the payout applied {balance} times; its copies were sent within {resend_seconds:.2f} s; "
                              f"the first got {first_reply[:15]} {pipeline_seconds:.1f} s after the first pause")


run_script(check_payout)
