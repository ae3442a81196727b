# resources: cpus=1 memory_gb=2 seconds=15 tmpfs

"""Two copies of the TXN.BEGIN IDEMPOTENCY payment of docs/resp.md, 0.5 s apart and with an EX or a PXAT of 5 s, apply once.

The first copy's commit waits 7 s for the merchant's lock, or with --control 2 s. There is no fault.
"""
import collections, threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, create_expiry, get_outcome
from checks.harness.script import IS_CONTROL, run_script

HOLD_SECONDS = 2 if IS_CONTROL else 7
PAYMENT_COUNT = 10


def check_promise():
    with LocalCluster("--shards", 3) as cluster:
        outcomes = []

        def send_payment(index):
            connection, balance_key = Connection(cluster.ports[index % 3]), f"{{customer:{index}}}:balance"
            reply = connection.call("TXN.BEGIN", "IDEMPOTENCY", f"{{customer:{index}}}:payment", *lifetimes[index % 2], "DIGEST", "merchant/500",
                                    "GETFORUPDATE", balance_key)
            if not isinstance(reply, RespError):
                reply = connection.call("TXN.COMMIT", reply[0], "SET", balance_key, int(reply[1] or 0) - 500, "ADD", "merchant", 500)
            outcomes.append(get_outcome(reply))

        holder = Connection(cluster.ports[0])
        token = holder.call_until_success("TXN.BEGIN", "GETFORUPDATE", "merchant")[0]
        threads, lifetimes = [], [("EX", 5), create_expiry(5)]
        for _ in range(2):
            for index in range(PAYMENT_COUNT):
                threads.append(threading.Thread(target=send_payment, args=(index,), daemon=True))
                threads[-1].start()
            time.sleep(0.5)
        time.sleep(HOLD_SECONDS - 1)
        assert holder.call("TXN.ROLLBACK", token) == "OK"
        for thread in threads:
            thread.join()
        balances = holder.call_until_success("MGET", *(f"{{customer:{index}}}:balance" for index in range(PAYMENT_COUNT)))
        return "-1000" in balances, (f"{balances.count('-1000')} of {PAYMENT_COUNT} payments applied twice; "
                                     f"replies: {dict(collections.Counter(outcomes))}")


run_script(check_promise)
