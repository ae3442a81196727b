# resources: cpus=3 memory_gb=1.5 seconds=30

"""Plain ADD commands must not time out behind readers that each hold the counter for 300 ms.

One counter has nine settlements and refunds with a floor. Another has two settlements that first lock an idempotency key.
--control omits the floor and the idempotency key.
"""
from concurrent.futures import ThreadPoolExecutor
import collections, os, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

HOLD_SECONDS, DURATION_SECONDS = 0.3, 20
COUNTER_KEYS = ("refunded", "idempotent")


def send_add(connection, key, *arguments):
    time.sleep(0.05)
    return connection.call("ADD", key, *arguments)


def run_settlement(connection, key):
    options = ("IDEMPOTENCY", os.urandom(8).hex()) if key == "idempotent" and not IS_CONTROL else ()
    token = connection.call("TXN.BEGIN", *options)[0]
    connection.call("TXN.GETFORUPDATE", token, key)
    time.sleep(HOLD_SECONDS)
    return connection.call("TXN.COMMIT", token, "SET", key, 0)


def count_outcomes(port, function, *arguments):
    connection, outcomes, end_time = Connection(port), collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < end_time:
        outcomes[get_outcome(function(connection, *arguments))] += 1
    return outcomes


def check_credits():
    with LocalCluster("--shards", 2, "--zone-rtt-ms", 4, heap_mb=768) as cluster, ThreadPoolExecutor(18) as pool:
        credits = {key: [pool.submit(count_outcomes, port, send_add, key, 1) for port in cluster.ports] for key in COUNTER_KEYS}
        refunds = pool.submit(count_outcomes, cluster.ports[0], send_add, "refunded", -1, *(() if IS_CONTROL else ("MIN", 0)))
        settlements = [pool.submit(count_outcomes, cluster.ports[0], run_settlement, key) for key in ["refunded"] * 9 + ["idempotent"] * 2]
        outcomes = {name: dict(sum((future.result() for future in futures), collections.Counter()))
                    for name, futures in (credits | {"refunds": [refunds], "settlements": settlements}).items()}
        return any(outcomes[key].get("LOCK_TIMEOUT", 0) > 6 for key in COUNTER_KEYS), str(outcomes)


run_script(check_credits)
