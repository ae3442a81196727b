# resources: cpus=3 memory_gb=1.5 seconds=25

"""A graceful stop must let transactions finish that lock two keys in two requests.

Clients of two servers run 100 ms transfers on their own keys, while the third gets SIGTERM. No two clients share a key.
--control locks both keys in the first request.
"""
import asyncio, os, signal, time

from checks.harness.async_resp import open_connection, run_async_script
from checks.harness.resp import get_outcome
from checks.harness.script import IS_CONTROL
from checks.harness.slots import find_shard_key

CLIENT_COUNT, THINK_SECONDS = 40, float(os.environ.get("THINK_SECONDS", 0.1))


async def run_case(cluster):
    await asyncio.sleep(3)
    shards = [shard for shard in cluster.spread_leaders() if shard["leader_id"] == 3]
    stop_event, results = asyncio.Event(), []

    async def run_transfers(index):
        connection = await open_connection(cluster.ports[index % 2])
        payer, payee = find_shard_key(shards[index % 2], f"payer:{index}"), find_shard_key(shards[1 - index % 2], f"payee:{index}")
        await asyncio.sleep(index * THINK_SECONDS / CLIENT_COUNT)
        while not stop_event.is_set():
            start_time = time.monotonic()
            reply = await connection.call("TXN.BEGIN", "GETFORUPDATE", payer, *([payee] if IS_CONTROL else []))
            if get_outcome(reply) == "OK":
                token = reply[0]
                await asyncio.sleep(THINK_SECONDS * (0.75 + 0.5 * index / CLIENT_COUNT))
                reply = await connection.call("TXN.GETFORUPDATE", token, payee)
                if get_outcome(reply) == "OK":
                    reply = await connection.call("TXN.COMMIT", token, "SET", payer, 1, "SET", payee, 1)
            results.append((reply, time.monotonic() - start_time))

    clients = asyncio.gather(*map(run_transfers, range(CLIENT_COUNT)))
    await asyncio.sleep(4)
    results.clear()
    cluster.send_signal(2, signal.SIGTERM)
    await asyncio.sleep(6)
    stop_event.set()
    await clients
    failures = [reply for reply, _ in results if reply != "OK"]
    return len(failures) > 2, (f"{len(failures)} of {len(results)} transfers failed, "
                               f"the slowest took {max(seconds for _, seconds in results):.2f} s: {failures[:1]}")


run_async_script(run_case, "--servers", 3, "--shards", 6, "--server-option", "no-balancing=true")
