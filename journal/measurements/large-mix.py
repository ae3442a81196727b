"""Offers small transfers and a few large read-then-write transactions over RESP.

Usage: large-mix.py HOST:PORT[,HOST:PORT...] RATE SECONDS ACCOUNTS LARGE_KEYS LARGE_SHARE
Each transaction has a connection of its own. The first half of the run ramps up, unmeasured.
"""

from __future__ import annotations

import asyncio
import multiprocessing
import random
import sys
import time

PROCESS_COUNT = 4
MAX_CONNECTION_COUNT = 1000
RETRY_TIMEOUT_SECONDS = 5
ADDRESSES = [address.split(":") for address in sys.argv[1].split(",")]
RATE, SECONDS, ACCOUNT_COUNT, LARGE_KEY_COUNT = map(int, sys.argv[2:6])
LARGE_SHARE = float(sys.argv[6])

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
Result = tuple[bool, bool, float]


async def read_reply(reader: asyncio.StreamReader) -> bytes:
    """Returns a line or a bulk string, or the first element of an array."""
    line = (await reader.readline()).rstrip()
    if line.startswith(b"*"):
        return [await read_reply(reader) for _ in range(int(line[1:]))][0]
    if line.startswith(b"$") and line != b"$-1":
        return (await reader.readexactly(int(line[1:]) + 2))[:-2]
    return line


async def send_command(connection: Connection, *words: bytes) -> bytes:
    encoded = b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
    connection[1].write(b"*%d\r\n%s" % (len(words), encoded))
    return await read_reply(connection[0])


async def run_transaction(connection: Connection, is_large: bool, start: float) -> bool:
    indexes = random.sample(range(ACCOUNT_COUNT), LARGE_KEY_COUNT if is_large else 2)
    keys = [b"account:%d" % index for index in indexes]
    first_read = [b"GET", *keys] if is_large else [b"GETFORUPDATE", keys[0]]
    writes = [word for key in keys for word in (b"SET", key, b"1")]
    retry: list[bytes] = []
    while time.monotonic() - start < RETRY_TIMEOUT_SECONDS:
        reply = await send_command(connection, b"TXN.BEGIN", *retry, *first_read)
        token = reply.split()[-1]
        if not is_large and not reply.startswith(b"-"):
            reply = await send_command(connection, b"TXN.GETFORUPDATE", token, keys[1])
        if not reply.startswith(b"-"):
            reply = await send_command(connection, b"TXN.COMMIT", token, *writes)
        if reply == b"+OK":
            return True
        if not reply.startswith((b"-DEADLOCK", b"-ABORTED")):
            return False
        retry = [b"RETRY", token]
        await asyncio.sleep(random.uniform(0.001, 0.005))
    return False


async def offer_load() -> list[Result]:
    results: list[Result] = []
    idle: list[Connection] = []
    slots = asyncio.Semaphore(MAX_CONNECTION_COUNT)
    begin = time.monotonic()

    async def run_arrival(start: float) -> None:
        is_large = random.random() < LARGE_SHARE
        async with slots:
            host, port = random.choice(ADDRESSES)
            connection = idle.pop(0) if idle else await asyncio.open_connection(host, int(port))
            is_committed = await run_transaction(connection, is_large, start)
            idle.append(connection)
        if start - begin >= SECONDS / 2:
            results.append((is_large, is_committed, time.monotonic() - start))

    tasks: set[asyncio.Task[None]] = set()
    arrival = begin
    while arrival < begin + SECONDS:
        ramp = min(1, 0.05 + 4 * ((arrival - begin) / SECONDS) ** 2)
        arrival += random.expovariate(ramp * RATE / PROCESS_COUNT)
        if arrival > time.monotonic():
            await asyncio.sleep(arrival - time.monotonic())
        task = asyncio.create_task(run_arrival(arrival))
        tasks.add(task)
        task.add_done_callback(tasks.discard)
    await asyncio.gather(*tasks)
    return results


def run_process(seed: int) -> list[Result]:
    random.seed(time.time_ns() + seed)
    return asyncio.run(offer_load())


def main() -> None:
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        results = [item for part in pool.map(run_process, range(PROCESS_COUNT)) for item in part]
    for name in ("small", "large"):
        selected = [result for result in results if result[0] == (name == "large")]
        latencies = sorted(1000 * result[2] for result in selected if result[1]) or [0]
        p50, p99 = (latencies[len(latencies) * percent // 100] for percent in (50, 99))
        failed_count = sum(not result[1] for result in selected)
        print(f"{name}: {len(selected)}, p50 {p50:.0f} ms, p99 {p99:.0f} ms, {failed_count} failed")


if __name__ == "__main__":
    main()
