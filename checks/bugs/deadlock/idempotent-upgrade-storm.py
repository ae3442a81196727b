# resources: cpus=3 memory_gb=1.5 seconds=35

"""Permits do not limit an upgrade storm whose transactions begin with IDEMPOTENCY.

--control leaves out IDEMPOTENCY. The storm also shows with SHARD_COUNT=256 in the environment and --control.
"""
import collections, itertools, random
import asyncio, os, time

from checks.harness.async_resp import open_connection, run_async_script
from checks.harness.resp import RespError, get_outcome
from checks.harness.script import IS_CONTROL

CLIENT_COUNT, WARM_UP_SECONDS, MEASURED_SECONDS = 300, 5, 20
KEYS = [f"account:{index}" for index in range(6)]
MAX_DEADLOCKS_PER_COMMIT = 30


async def run_client(port, start_time, outcomes, payment_ids):
    """Reads three keys and then writes them. A retry keeps its age, and OVERLOADED delays it by 100 ms."""
    connection, retry_option = await open_connection(port), []
    while time.monotonic() - start_time < WARM_UP_SECONDS + MEASURED_SECONDS:
        if not retry_option:
            keys = random.sample(KEYS, 3)
            idempotency_option = [] if IS_CONTROL else ["IDEMPOTENCY", f"payment:{next(payment_ids)}"]
        reply = await connection.call("TXN.BEGIN", *retry_option, *idempotency_option, "GET", *keys)
        token = reply.split()[-1] if isinstance(reply, RespError) else reply[0]
        if get_outcome(reply) == "OK":
            reply = await connection.call("TXN.COMMIT", token, *(part for key in keys for part in ("SET", key, 1)))
        if 0 <= time.monotonic() - start_time - WARM_UP_SECONDS < MEASURED_SECONDS:
            outcomes[get_outcome(reply)] += 1
        retry_option = [] if get_outcome(reply) == "OK" else ["RETRY", token]
        if get_outcome(reply) == "OVERLOADED":
            await asyncio.sleep(0.1)
    connection.close()


async def run_case(cluster):
    await asyncio.sleep(2)
    start_time, outcomes, payment_ids = time.monotonic(), collections.Counter(), itertools.count()
    await asyncio.gather(*(run_client(cluster.ports[index % 3], start_time, outcomes, payment_ids)
                           for index in range(CLIENT_COUNT)))
    ratio = outcomes["DEADLOCK"] / max(1, outcomes["OK"])
    return ratio > MAX_DEADLOCKS_PER_COMMIT, (f"{outcomes['OK'] / MEASURED_SECONDS:.1f} commits a second, "
                                              f"{ratio:.0f} DEADLOCK errors per commit; {dict(outcomes)}")


run_async_script(run_case, "--servers", 3, "--shards", os.environ.get("SHARD_COUNT", 6), "--zone-rtt-ms", 2)
