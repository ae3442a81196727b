# resources: cpus=3 memory_gb=1.5 seconds=15

"""Two transactions that each hold the key that the other one requests both wait for a permit.

--control leaves out the unrelated waiters that occupy the permits.
"""
import asyncio, json, os, time

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.resp import get_outcome
from checks.harness.script import IS_CONTROL

SLOW_KEY_COUNT = int(os.environ.get("SLOW_KEY_COUNT", 2))


async def mark_key_congested(port):
    """Makes the third lock of a transaction wait for one key, and then starts a transaction on that key."""
    holder = await begin_transaction(port, "GETFORUPDATE", "fee")
    waiter = await begin_transaction(port, "GETFORUPDATE", "payer")
    await waiter.call("TXN.GETFORUPDATE", "payee")
    third_lock = asyncio.create_task(waiter.call("TXN.GETFORUPDATE", "fee"))
    await asyncio.sleep(0.05)
    await holder.call("TXN.COMMIT")
    await third_lock
    await waiter.call("TXN.COMMIT")
    await (await begin_transaction(port, "GETFORUPDATE", "fee")).call("TXN.COMMIT")


async def lock_and_commit(port, label, *keys):
    connection = await open_connection(port)
    reply = await connection.call("TXN.BEGIN", "LABEL", label, "GETFORUPDATE", *keys)
    end_time = time.monotonic()
    if get_outcome(reply) == "OK":
        await connection.call("TXN.COMMIT", reply[0])
    return get_outcome(reply), end_time


async def run_case(cluster):
    port = cluster.ports[0]
    await asyncio.sleep(2)
    await mark_key_congested(port)
    slow_keys = [f"slow:{index}" for index in range(SLOW_KEY_COUNT)]
    slow_holder = await begin_transaction(port, "LABEL", "unrelated", "GETFORUPDATE", *slow_keys)
    earlier_holder = await begin_transaction(port, "GETFORUPDATE", "account:b")
    await asyncio.sleep(0.3)
    unrelated_waiters = [] if IS_CONTROL else [
        asyncio.create_task(lock_and_commit(port, "unrelated", key)) for key in slow_keys for _ in range(4)]
    await asyncio.sleep(0.1)

    first = asyncio.create_task(lock_and_commit(port, "first", "account:a", "account:b"))
    await asyncio.sleep(0.1)
    await earlier_holder.call("TXN.COMMIT")
    await asyncio.sleep(0.2)
    start_time = time.monotonic()
    second = asyncio.create_task(lock_and_commit(port, "second", "account:a", "account:b"))

    await asyncio.sleep(0.2)
    _, report = await asyncio.to_thread(cluster.run_command, "locks", "--connect", cluster.addresses, "--json")
    report_time = time.monotonic()
    holders = {lock["key"]: [holder["label"] for holder in lock["holders"]]
               for lock in json.loads(report)["locks"] if lock["key"].startswith("account:")}
    print("holders:", holders)
    results = await asyncio.gather(first, second)
    slow_holder.close()
    await asyncio.gather(*unrelated_waiters)
    has_cycle = holders == {"account:a": ["first"], "account:b": ["second"]}
    summary = ", ".join(f"{outcome} after {end_time - start_time:.2f} s" for outcome, end_time in results)
    return has_cycle and min(end_time for _, end_time in results) - report_time > 2, summary


run_async_script(run_case, "--servers", 3, "--shards", 6)
