# resources: cpus=3 memory_gb=2.5 seconds=35

"""A commit of 90,000 writes that waits for a holder must not cost that holder, or bystanders, their locks.

--control writes 9,000 of the holder's keys.
"""
import asyncio, time

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.resp import get_outcome
from checks.harness.script import IS_CONTROL

KEY_COUNT, ROUND_COUNT = 90_000, 3


async def run_round(cluster, index):
    keys = [f"{{merchant}}:{number}" for number in range(KEY_COUNT)]
    holder = await begin_transaction(cluster.ports[0], "GETFORUPDATE", *keys)
    await asyncio.sleep(1.5)
    bystanders = [await begin_transaction(port, "GETFORUPDATE", f"{{merchant}}:other:{port}") for port in cluster.ports]
    writer = await begin_transaction(cluster.ports[1], "LOCKTIMEOUT", 30_000, "GETFORUPDATE", f"writer:{index}")
    operations = [part for key in keys[:9_000 if IS_CONTROL else KEY_COUNT] for part in ("SET", key, index)]
    commit = asyncio.create_task(writer.call("TXN.COMMIT", *operations))
    connection, longest_seconds, end_time = await open_connection(cluster.ports[2]), 0, time.monotonic() + 4
    await asyncio.sleep(0.01)
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        await connection.call("SET", "{merchant}:free", 1)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        await asyncio.sleep(0.02)
    has_passed = commit.done()
    outcomes = [get_outcome(await transaction.call("TXN.COMMIT", "SET", f"done:{index}", 1)) for transaction in (*bystanders, holder)]
    print(f"round {index}: holder {outcomes[-1]}, bystanders {outcomes[:-1]}, writer {get_outcome(await commit)}, "
          f"before the holder: {has_passed}, longest SET {longest_seconds:.2f} s")
    await asyncio.sleep(1)
    return outcomes != ["OK"] * 4


async def run_case(cluster):
    await asyncio.sleep(2)
    failure_count = sum([await run_round(cluster, index) for index in range(ROUND_COUNT)])
    return failure_count > 0, f"transactions lost their locks in {failure_count} of {ROUND_COUNT} rounds"


run_async_script(run_case, "--servers", 3, "--shards", 6, heap_mb=1024)
