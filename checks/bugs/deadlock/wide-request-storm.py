# resources: cpus=3 memory_gb=2.5 seconds=50

"""The detector's own work on one burst of wide requests saturates an otherwise idle cluster.

Each client sends one TXN.BEGIN GETFORUPDATE of random keys, commits as soon as it is granted, and does not retry.
So an interval without any reply, in which every open transaction waits for a lock, is an unbroken cycle.
--control sends the same keys in every request: as many queued locks, but the detector skips them as redundant.
"""
import collections, random
import asyncio, os, time

from checks.harness.async_resp import open_connection, run_async_script
from checks.harness.resp import encode_command, get_outcome
from checks.harness.script import IS_CONTROL

TRANSACTION_COUNT = int(os.environ.get("TRANSACTION_COUNT", 60))
REQUEST_KEY_COUNT = int(os.environ.get("REQUEST_KEY_COUNT", 3000))
KEY_COUNT = int(os.environ.get("KEY_COUNT", 20_000))
LOCK_TIMEOUT_MS = int(os.environ.get("LOCK_TIMEOUT_MS", 10_000))
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 3))


async def run_payments(port, latencies, stop_event):
    connection = await open_connection(port)
    while not stop_event.is_set():
        start_time = time.monotonic()
        await connection.call("TXN.EXEC", f"payment:{start_time}", "ADD", "payer", -1, "ADD", "payee", 1)
        latencies.append(time.monotonic() - start_time)
        await asyncio.sleep(0.2)
    connection.close()


async def measure_round(cluster, round_index):
    """Returns the longest interval without a reply, and the longest latency of a payment on other keys."""
    generator = random.Random(round_index)
    connections = [await open_connection(cluster.ports[index % 3]) for index in range(TRANSACTION_COUNT)]
    key_sets = [generator.sample(range(KEY_COUNT), REQUEST_KEY_COUNT) for _ in connections]
    requests = [encode_command(["TXN.BEGIN", "LOCKTIMEOUT", LOCK_TIMEOUT_MS, "GETFORUPDATE",
                                *(f"a{round_index}:{index}" for index in (key_sets[0] if IS_CONTROL else key_set))])
                for key_set in key_sets]
    replies = []

    async def run_transaction(connection, request):
        connection.writer.write(request)
        reply = await connection.read_reply()
        replies.append((time.monotonic() - start_time, get_outcome(reply)))
        if get_outcome(reply) == "OK":
            await connection.call("TXN.COMMIT", reply[0])
            replies.append((time.monotonic() - start_time, None))
        connection.close()

    latencies, stop_event = [], asyncio.Event()
    payments = asyncio.create_task(run_payments(cluster.ports[0], latencies, stop_event))
    shortcut_count = -sum(filter(None, cluster.read_metric("deadlock_shortcuts_total")))
    start_time = time.monotonic()
    await asyncio.gather(*map(run_transaction, connections, requests))
    stop_event.set()
    await payments
    await asyncio.sleep(3)
    shortcut_count += sum(filter(None, cluster.read_metric("deadlock_shortcuts_total")))
    gap, gap_start = max((second[0] - first[0], first[0]) for first, second in zip([(0, None), *replies], replies))
    print(f"round {round_index}: no reply for {gap:.1f} s from {gap_start:.1f} s; last at {replies[-1][0]:.1f} s; "
          f"{dict(collections.Counter(outcome for _, outcome in replies if outcome))}; {shortcut_count:.0f} shortcuts; "
          f"slowest unrelated payment {max(latencies):.1f} s")
    return gap, max(latencies)


async def run_case(cluster):
    await measure_round(cluster, 0)  # Warms up the JIT compiler, and does not count.
    gaps, latencies = zip(*[await measure_round(cluster, index + 1) for index in range(ROUND_COUNT)])
    return max(gaps) > 3 or max(latencies) > 4, (f"longest interval with all transactions deadlocked {max(gaps):.1f} s; "
                                                 f"slowest unrelated payment {max(latencies):.1f} s")


run_async_script(run_case, "--servers", 3, "--shards", 6, heap_mb=int(os.environ.get("HEAP_MB", 1024)))
