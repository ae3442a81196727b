# resources: cpus=3 memory_gb=1.5 seconds=15

"""Requests that wait without a deadlock on an idle cluster must not be refused after a short pause of a server.

Thirty payments each hold one account. Then 200 reports each request shared locks on all of them, and wait.
The leader is paused for 350 ms, and the payments commit. --control omits the pause.
"""
import collections
import asyncio, signal

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.resp import RespError, get_outcome
from checks.harness.script import IS_CONTROL

KEYS, REPORT_COUNT = [f"account:{index}" for index in range(30)], 200


async def run_case(cluster):
    leader_index = cluster.get_status()["shards"][0]["leader_id"] - 1
    port = cluster.ports[(leader_index + 1) % 3]
    holders = [await begin_transaction(port, "GETFORUPDATE", key) for key in KEYS]

    async def run_report(index):
        await asyncio.sleep(index * 0.005)
        connection = await open_connection(port)
        reply = await connection.call("TXN.BEGIN", "GET", *KEYS)
        return reply if isinstance(reply, RespError) else await connection.call("TXN.COMMIT", reply[0])

    reports = asyncio.gather(*map(run_report, range(REPORT_COUNT)))
    await asyncio.sleep(2.5)
    if not IS_CONTROL:
        cluster.send_signal(leader_index, signal.SIGSTOP)
        await asyncio.sleep(0.35)
        cluster.send_signal(leader_index, signal.SIGCONT)
    await asyncio.sleep(1.5)
    for holder, key in zip(holders, KEYS):
        await holder.call("TXN.COMMIT", "SET", key, 1)
    replies = await reports
    outcomes = collections.Counter(map(get_outcome, replies))
    return outcomes["OVERLOADED"] > 0, f"{dict(outcomes)}: {[reply for reply in replies if reply != 'OK'][:1]}"


run_async_script(run_case, "--servers", 3, "--shards", 1)
