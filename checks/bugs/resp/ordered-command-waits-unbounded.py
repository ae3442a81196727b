# resources: cpus=3 memory_gb=1.5 seconds=5

"""A payment's lock wait delays a later command that needs only free locks for 10 s, instead of at most 600 ms.

The later command is a refund from the merchant that the waiting payment credits. No fault is needed.
--control: the refund is from another merchant.
"""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

MAX_DELAY_SECONDS = 2


def check_delay():
    with LocalCluster(heap_mb=512) as cluster:
        shared, holder, observer = (Connection(port) for port in cluster.ports)
        assert holder.call("MSET", "customer:1", 100, "merchant:1", 100, "merchant:2", 100) == "OK"
        assert get_outcome(holder.call("TXN.BEGIN", "GETFORUPDATE", "customer:1")) == "OK"
        refund = ("ADDMIN", "merchant:2" if IS_CONTROL else "merchant:1", -5, 0, "ADD", "customer:2", 5)
        shared.send_commands(("TXN.EXEC", "payment:1", "ADDMIN", "customer:1", -5, 0, "ADD", "merchant:1", 5))
        time.sleep(0.3)
        assert observer.call("TXN.EXEC", "refund:0", "TIMEOUT", 1000, *refund) == "OK", "the refund's locks are not free"
        start = time.monotonic()
        shared.send_commands(("TXN.EXEC", "refund:1", *refund))
        outcomes = [get_outcome(shared.read_reply()) for _ in range(2)]
        delay_seconds = time.monotonic() - start
        return delay_seconds > MAX_DELAY_SECONDS, f"the refund of free keys took {delay_seconds:.1f} s; the replies are {outcomes}"


run_script(check_delay)
