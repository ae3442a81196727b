# resources: cpus=1 memory_gb=2 seconds=55 tmpfs

"""Without a fault, a commit that has waited over 13 s for a lock fails with OUTCOME_UNKNOWN or UNAVAILABLE.

--control waits 8 s instead of 38 s.
"""
import asyncio

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.resp import get_outcome
from checks.harness.script import IS_CONTROL

WAIT_SECONDS = 8 if IS_CONTROL else 38


async def run_payments(port):
    """Gives every shard outcomes to forget."""
    connection = await open_connection(port)
    for index in range(10 * WAIT_SECONDS):
        await connection.call("TXN.EXEC", f"payment:{index}", "ADD", f"payer:{index}", -1, "ADD", f"payee:{index}", 1)
        await asyncio.sleep(0.1)


async def run_blocked_commit(port, expected):
    """Blocks a commit for WAIT_SECONDS, and then ends the wait so that its reply must be expected."""
    blocked_key, own_key = f"blocked:{expected}", f"own:{expected}"
    holder = await begin_transaction(port, "GETFORUPDATE", blocked_key)
    lock_timeout_ms = 1000 * (WAIT_SECONDS if expected == "LOCK_TIMEOUT" else 60)
    waiter = await begin_transaction(port, "LOCKTIMEOUT", lock_timeout_ms, "GETFORUPDATE", own_key)
    condition = "IFEXISTS" if expected == "CONDITION_FAILED" else "IFABSENT"
    commit = asyncio.create_task(
        waiter.call("TXN.COMMIT", condition, blocked_key, "SET", blocked_key, 1, "SET", own_key, 1))
    for _ in range(WAIT_SECONDS):
        await asyncio.sleep(1)
        await holder.connection.call_checked("TXN.GET", holder.token, blocked_key)  # Restarts the idle timeout.
    if expected == "DEADLOCK":
        await holder.call("TXN.GETFORUPDATE", own_key)
    elif expected != "LOCK_TIMEOUT":
        await holder.call("TXN.COMMIT")
    reply = await commit
    holder.close()
    print(f"expected {expected}, got {reply[:120]}")
    return expected, get_outcome(reply)


async def run_case(cluster):
    await asyncio.sleep(2)
    port, election_counts = cluster.ports[0], cluster.read_metric("replication_elections_total")
    _, *results = await asyncio.gather(run_payments(port), *(
        run_blocked_commit(port, expected) for expected in ("OK", "LOCK_TIMEOUT", "DEADLOCK", "CONDITION_FAILED")))
    if cluster.read_metric("replication_elections_total") != election_counts:
        raise RuntimeError("a leader changed during the run")
    mismatches = [f"{outcome} instead of {expected}" for expected, outcome in results if outcome != expected]
    return bool(mismatches), ", ".join(mismatches) or "all four replies had the expected code"


run_async_script(run_case, "--servers", 3, "--shards", 6, "--server-option", "no-balancing=true")
