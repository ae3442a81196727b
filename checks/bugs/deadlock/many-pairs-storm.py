# resources: cpus=3 memory_gb=2 seconds=30

"""The detector still saturates an idle cluster if many transactions each share a few keys with every other.

Each client sends one TXN.BEGIN GETFORUPDATE of random keys, commits once it is granted, and does not retry.
--control puts the same keys under one hash tag: as many locks and queued requests, but few cycles.
"""
import collections, random
import asyncio, os, time

from checks.harness.async_resp import open_connection, run_async_script
from checks.harness.resp import encode_command, get_outcome
from checks.harness.script import IS_CONTROL

TRANSACTION_COUNT, REQUEST_KEY_COUNT, KEY_COUNT = 500, int(os.environ.get("REQUEST_KEY_COUNT", 300)), 20_000
TAG = "{batch}" if IS_CONTROL else ""


async def measure_round(cluster, transaction_count):
    generator, outcomes, latencies = random.Random(1), collections.Counter(), []
    connections = [await open_connection(cluster.ports[index % 3]) for index in range(transaction_count)]
    requests = [encode_command(["TXN.BEGIN", "GETFORUPDATE",
                                *(f"{TAG}account:{index}" for index in generator.sample(range(KEY_COUNT), REQUEST_KEY_COUNT))])
                for _ in connections]

    async def run_transaction(connection, request):
        connection.writer.write(request)
        reply = await connection.read_reply()
        outcomes[get_outcome(reply)] += 1
        if get_outcome(reply) == "OK":
            await connection.call("TXN.COMMIT", reply[0])
        connection.close()

    payer = await open_connection(cluster.ports[0])
    shortcut_count = -sum(filter(None, cluster.read_metric("deadlock_shortcuts_total")))
    transactions = asyncio.gather(*map(run_transaction, connections, requests))
    while not transactions.done():
        start_time = time.monotonic()
        await payer.call("TXN.EXEC", f"payment:{start_time}", "ADD", "payer", -1, "ADD", "payee", 1)
        latencies.append(time.monotonic() - start_time)
        await asyncio.sleep(0.2)
    await asyncio.sleep(2)
    shortcut_count += sum(filter(None, cluster.read_metric("deadlock_shortcuts_total")))
    return shortcut_count > 500_000 and max(latencies) > 3, (
        f"{dict(outcomes)}; {shortcut_count:.0f} shortcuts; slowest unrelated payment {max(latencies):.1f} s")


async def run_case(cluster):
    for _ in range(2):
        await measure_round(cluster, 60)  # Warms up the JIT compiler.
    return await measure_round(cluster, TRANSACTION_COUNT)


run_async_script(run_case, "--servers", 3, "--shards", 6, heap_mb=1024)
