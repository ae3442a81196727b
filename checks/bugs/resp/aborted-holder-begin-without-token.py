# resources: cpus=1 memory_gb=2 seconds=20 tmpfs

"""A retryable error of TXN.BEGIN must end with the token, which RETRY needs.

A TXN.BEGIN holds its lock while its reply waits behind snapshot reads, and another transaction waits for that lock.
The server aborts it. With --control the TXN.BEGIN fails with LOCK_TIMEOUT instead.
"""
import re, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--shards", 6, heap_mb=512) as cluster:
        holder, payer, shared, waiter = (Connection(cluster.ports[0]) for _ in range(4))
        customers = [f"customer:{index}" for index in range(6)]
        assert shared.call("MSET", *(word for key in ("merchant", *customers) for word in (key, 5))) == "OK"
        token = holder.call("TXN.BEGIN", "GETFORUPDATE", "merchant")[0]
        payer.send_commands(["TXN.EXEC", "payment", *(word for key in ("merchant", *customers) for word in ("SET", key, 1))])
        time.sleep(0.3)
        shared.send_commands(*[["TXN.BEGIN", "READONLY", "GET", *customers]] * 30,
                             ["TXN.BEGIN", "LOCKTIMEOUT", 300, "GETFORUPDATE", "merchant" if IS_CONTROL else "account"])
        time.sleep(0.1)
        waiter.send_commands(["TXN.GETFORUPDATE", waiter.call("TXN.BEGIN", "GETFORUPDATE", "other")[0], "account"])
        time.sleep(1.2)
        holder.call("TXN.ROLLBACK", token)
        reply = [shared.read_reply() for _ in range(31)][-1]
        return isinstance(reply, RespError) and not re.search(r"[0-9a-f]{32}$", reply), f"TXN.BEGIN got {reply}"


run_script(check)
