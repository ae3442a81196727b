# resources: cpus=1 memory_gb=1.5 seconds=15 tmpfs

"""The idle scans of one connection must not make the server refuse a light connection's writes.

--control starts the same scans before the values change, so they copy nothing.
"""
import collections
import asyncio

from checks.harness.async_resp import open_connection, run_async_script
from checks.harness.resp import RespError, get_outcome
from checks.harness.script import IS_CONTROL


async def run_case(cluster):
    await asyncio.sleep(1)
    scanner, writer, payer = [await open_connection(cluster.ports[0]) for _ in range(3)]
    sizes = ((1 << 20, 80), (100_000, 400), (30_000, 1000), (8000, 1500), (2000, 900))
    for value_bytes, _ in sizes:
        await writer.call_checked("MSET", f"{{report{value_bytes}}}:a", 1, f"{{report{value_bytes}}}:b", 1,
                                  f"{{report{value_bytes}}}:c", b"x" * value_bytes)
    for value_bytes, scan_count in sizes:
        prefix, tokens, outcomes = f"{{report{value_bytes}}}:", [], collections.Counter()
        for _ in range(scan_count):
            reply = await scanner.call("TXN.BEGIN", "READONLY", "GET", prefix + "a")
            tokens += [] if isinstance(reply, RespError) else reply[:1]
        if not IS_CONTROL:
            await writer.call("SET", prefix + "c", 1)
        for token in tokens:
            outcomes[get_outcome(await scanner.call("TXN.SCAN", token, prefix, 0, "COUNT", 1))] += 1
        if IS_CONTROL:
            await writer.call("SET", prefix + "c", 1)
        print(f"values of {value_bytes} bytes: scans {dict(outcomes)}; {cluster.read_metric('memory_used_bytes')[0] / 2 ** 20:.0f} MiB used")
    outcomes = collections.Counter()
    for index in range(5):
        outcomes["payment " + get_outcome(await payer.call("TXN.EXEC", f"payment:{index}", "TIMEOUT", 1000, "ADD", "payer", -1, "ADD", "payee", 1))] += 1
        for value_bytes in (20_000, 100_000, 1 << 20):
            outcomes[f"SET of {value_bytes} bytes " + get_outcome(await payer.call("SET", "receipt", b"x" * value_bytes))] += 1
    return any(not outcome.endswith("OK") for outcome in outcomes), str(dict(outcomes))


run_async_script(run_case, "--servers", 1, "--shards", 1, heap_mb=768)
