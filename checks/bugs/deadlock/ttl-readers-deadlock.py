# resources: cpus=1 memory_gb=2 seconds=55 tmpfs

"""Two transactions that take only shared locks get DEADLOCK once the keys' TTLs have passed.

--control gives the keys a TTL that does not pass during the run.
"""
import asyncio

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.resp import get_outcome
from checks.harness.script import IS_CONTROL

TTL_MS = 600_000 if IS_CONTROL else 500


async def read_in_opposite_order(port, index):
    first_key, second_key = f"session:{index}", f"quote:{index}"
    connection = await open_connection(port)
    for key in (first_key, second_key):
        await connection.call_checked("SET", key, 1, "PX", TTL_MS)
    first = await begin_transaction(port, "GET", first_key)
    second = await begin_transaction(port, "GET", second_key)
    await asyncio.sleep(2)
    replies = await asyncio.gather(first.call("TXN.GET", second_key), second.call("TXN.GET", first_key))
    first.close()
    second.close()
    print(replies)
    return "DEADLOCK" in map(get_outcome, replies)


async def run_case(cluster):
    await asyncio.sleep(2)
    deadlock_count = sum([await read_in_opposite_order(cluster.ports[index % 3], index) for index in range(5)])
    return deadlock_count > 0, f"{deadlock_count} of 5 pairs of readers got DEADLOCK"


run_async_script(run_case, "--servers", 3, "--shards", 6)
