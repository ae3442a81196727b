# resources: cpus=1 memory_gb=2 seconds=20

"""A payment that a cut-off server leaves unread in its socket applies twice, although both copies arrive within 1 s.

A client pipelines 2,200 other payments and then one whose record expires after 6 s to a server that is cut off for a further 8 s.
It resends the last payment at once through another server.
--control: only 500 other payments, so that the cut-off server parses the whole pipeline at once.
"""
import fcntl, struct, termios, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, create_expiry
from checks.harness.script import IS_CONTROL, run_script

EARLIER_PAYMENT_COUNT = 500 if IS_CONTROL else 2200
CUT_SECONDS = 8


def send_until_received(connection, commands):
    """Returns once the server's kernel has acknowledged every byte."""
    connection.send_commands(*commands)
    while struct.unpack("i", fcntl.ioctl(connection.socket, termios.TIOCOUTQ, bytes(4)))[0]:
        time.sleep(0.01)


def check_payment():
    with LocalCluster("--shards", 3, heap_mb=512) as cluster:
        first, second = Connection(cluster.ports[0]), Connection(cluster.ports[1])
        pipeline = [("TXN.EXEC", f"payment:{index}", "ADD", f"customer:{index}", -1, "ADD", f"merchant:{index}", 1)
                    for index in range(EARLIER_PAYMENT_COUNT)]
        for index, peer_indexes in enumerate(([1, 2], [0], [0])):
            cluster.block_peers(index, peer_indexes)
        time.sleep(4)
        payment = ("TXN.EXEC", "payment", *create_expiry(6), "ADD", "balance", 1)
        pipeline.append(payment)
        start = time.monotonic()
        send_until_received(first, pipeline)
        resend_reply = second.call(*payment)
        arrival_seconds = time.monotonic() - start
        if resend_reply != "OK" or arrival_seconds > 2:
            raise RuntimeError(f"the resend got {resend_reply} after {arrival_seconds:.1f} s")
        time.sleep(CUT_SECONDS - arrival_seconds)
        for index in range(3):
            cluster.block_peers(index, [])
        first_reply = [first.read_reply() for _ in pipeline][-1]
        balance = int(second.call("GET", "balance"))
        return balance != 1, (f"the payment applied {balance} times; both copies reached their servers within {arrival_seconds:.2f} s; "
                              f"the first got {first_reply[:15]} after {time.monotonic() - start:.1f} s")


run_script(check_payment)
