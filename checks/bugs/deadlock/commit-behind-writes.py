# resources: cpus=3 memory_gb=2 seconds=35

"""A holder's commit stays unread behind pipelined plain writes that wait for its lock.

--control sends the same number of writes, none of them to the locked key.
"""
import asyncio, os, time

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.resp import RespError, encode_command
from checks.harness.script import IS_CONTROL

WRITE_COUNT = int(os.environ.get("WRITE_COUNT", 200_000))
OBSERVATION_SECONDS = 60
TRIAL_COUNT = 8


async def discard_replies(connection):
    while await connection.reader.read(1 << 20):
        pass


async def measure_hold(cluster, key, has_blocked_writes):
    """Returns the time from the start of the pipeline until another connection locks key."""
    holder = await begin_transaction(cluster.ports[0], "GETFORUPDATE", key, f"{key}:observed")
    writes = (["SET", key if has_blocked_writes and index % 2 else f"{key}:{index}", 1] for index in range(WRITE_COUNT))
    pipeline = b"".join(map(encode_command, [*writes, ["TXN.COMMIT", holder.token, "SET", f"{key}:observed", "committed"]]))
    observer = await open_connection(cluster.ports[1])
    reader = asyncio.create_task(discard_replies(holder.connection))
    start_time = time.monotonic()
    holder.connection.writer.write(pipeline)
    reply = await observer.call("TXN.BEGIN", "LOCKTIMEOUT", OBSERVATION_SECONDS * 1000, "GET", f"{key}:observed")
    duration = time.monotonic() - start_time
    print(f"{key}: released after {duration:.1f} s; the observer got {reply if isinstance(reply, RespError) else reply[1]}")
    reader.cancel()
    holder.connection.writer.transport.abort()
    observer.close()
    return duration


async def run_case(cluster):
    baseline = await measure_hold(cluster, "baseline", False)
    for index in range(TRIAL_COUNT):
        duration = await measure_hold(cluster, f"trial{index}", not IS_CONTROL)
        if duration > 1.5 * baseline + 2:
            break
        await asyncio.sleep(1)
    return duration > 1.5 * baseline + 2, f"the lock was held for {duration:.1f} s; {baseline:.1f} s without blocked writes"


run_async_script(run_case, "--servers", 3, "--shards", 6, "--server-option", "no-balancing=true", heap_mb=1024)
