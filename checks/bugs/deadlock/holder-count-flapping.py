# resources: cpus=3 memory_gb=1.5 seconds=30

"""A ring through keys whose number of shared holders varies around eight is not broken.

--control uses 40 readers instead of 15, so that every key always has more than eight holders.
"""
import random
import asyncio, os, time

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.resp import get_outcome
from checks.harness.script import IS_CONTROL

RING_LENGTH = int(os.environ.get("RING_LENGTH", 100))
READER_COUNT = int(os.environ.get("READER_COUNT", 40 if IS_CONTROL else 15))
RING_COUNT = int(os.environ.get("RING_COUNT", 6))


async def run_reader(port, keys, stop_event):
    """Repeats a short transaction that reads each key with probability 0.5."""
    connection = await open_connection(port)
    while not stop_event.is_set():
        reply = await connection.call("TXN.BEGIN", "GET", "other", *(key for key in keys if random.random() < 0.5))
        if get_outcome(reply) == "OK":
            await asyncio.sleep(random.uniform(0.02, 0.04))
            await connection.call("TXN.COMMIT", reply[0])
    connection.close()


async def measure_ring(cluster, ring_index):
    """Member i reads key i and then writes key i + 1. Returns the first reply and the age of the cycle."""
    ports = cluster.ports
    keys = [f"ring:{ring_index}:{index}" for index in range(RING_LENGTH)]
    members = [await begin_transaction(ports[index % 3], "GET", key) for index, key in enumerate(keys)]
    stop_event = asyncio.Event()
    readers = [asyncio.create_task(run_reader(ports[index % 3], keys, stop_event)) for index in range(READER_COUNT)]
    await asyncio.sleep(0.5)
    start_time = time.monotonic()
    commits = [asyncio.create_task(member.call("TXN.COMMIT", "SET", keys[(index + 1) % RING_LENGTH], 1))
               for index, member in enumerate(members)]
    await asyncio.wait(commits, return_when=asyncio.FIRST_COMPLETED)
    duration = time.monotonic() - start_time
    stop_event.set()
    errors = sorted({get_outcome(reply) for reply in await asyncio.gather(*commits)} - {"OK"})
    await asyncio.gather(*readers)
    for member in members:
        member.close()
    print(f"ring {ring_index}: {'+'.join(errors)} after {duration:.2f} s")
    return errors, duration


async def run_case(cluster):
    start_time, busy_seconds = time.monotonic(), cluster.read_metric("loop_busy_seconds_total")
    results = [await measure_ring(cluster, index) for index in range(RING_COUNT)]
    utilization = max(after - before for before, after in zip(busy_seconds, cluster.read_metric(
        "loop_busy_seconds_total"))) / (time.monotonic() - start_time)
    late_count = sum(duration > 2.2 for _, duration in results)
    timeout_count = sum("LOCK_TIMEOUT" in errors for errors, _ in results)
    return late_count > 0, (f"{late_count} of {RING_COUNT} rings of {RING_LENGTH} lasted over 2 s, {timeout_count} "
                            f"until LOCK_TIMEOUT; longest {max(duration for _, duration in results):.2f} s; "
                            f"busiest loop {utilization:.0%}")


run_async_script(run_case, "--servers", 3, "--shards", os.environ.get("SHARD_COUNT", 24),
           "--zone-rtt-ms", os.environ.get("ZONE_RTT_MS", 0))
