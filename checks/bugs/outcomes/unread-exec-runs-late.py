# resources: cpus=1 memory_gb=1 seconds=10

"""A TXN.EXEC that back pressure keeps in a server's socket does not apply after its resend's record has expired.

The first copy follows a pipeline whose replies the client does not read for 6 s. The record expires after 5 s, or with --control one day.
"""
import threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, create_expiry, get_outcome
from checks.harness.script import IS_CONTROL, run_script

READ_COUNT, ECHO_COUNT = 16, 9


def check_promise():
    with LocalCluster("--servers", 1, heap_mb=1024) as cluster:
        blocked, other = Connection(cluster.ports[0]), Connection(cluster.ports[0])
        other.call_until_success("SET", "large", "x" * 1_000_000)
        payment = ["TXN.EXEC", "payment", *create_expiry(86400 if IS_CONTROL else 5), "ADD", "merchant", 10]
        blocked.send_commands(*[["GET", "large"]] * READ_COUNT)
        time.sleep(0.5)
        sender = threading.Thread(target=blocked.send_commands, args=[*[["ECHO", "x" * 1_000_000]] * ECHO_COUNT, payment])
        sender.start()
        time.sleep(0.5)
        other.call_until_success(*payment)
        time.sleep(5.5)
        replies = [blocked.read_reply() for _ in range(READ_COUNT + ECHO_COUNT + 1)]
        balance = other.call_until_success("GET", "merchant")
        return balance != "10", f"the first copy of a payment of 10 got {get_outcome(replies[-1])}; the merchant has {balance}"


run_script(check_promise)
