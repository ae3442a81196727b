"""Constructs wait cycles (rings) and chains on private keys, and checks how they end."""

import asyncio
import random
from contextlib import AsyncExitStack
from itertools import pairwise

from .history import DISCONNECTED, Attempt, group_attempts
from .recorder import Recorder, Session
from .report import Report, Rule

RING_SIZES = (2, 2, 3, 3, 4, 5, 8, 20)
BREAK_LIMIT_S = 2.0
REACHABILITY_INTERVAL_S = 0.1
# A lock-free read of the ring's keys that fails or takes longer shows an unreachable server.
REACHABILITY_LIMIT_S = 0.5
# A member's steps are TXN.BEGIN, the lock on its own key, and the request for the next key.
WAIT_STEP_INDEX = 2


async def run_rings(recorder: Recorder) -> None:
    while recorder.is_running():
        await run_ring(recorder, "chain" if random.random() < 0.25 else "ring")
        await asyncio.sleep(0.1)


async def run_ring(recorder: Recorder, kind: str) -> None:
    """A chain is a ring in which one member rolls back just before the closing request."""
    ring_id = recorder.allocate_id()
    keys = [f"{recorder.prefix}ring:{ring_id}:{i}" for i in range(random.choice(RING_SIZES))]
    async with AsyncExitStack() as stack:
        members = [
            await stack.enter_async_context(recorder.open_session(kind, ring=ring_id)) for _ in keys
        ]
        await asyncio.gather(*map(lock_own_key, members, keys))
        if any(member.attempt.code for member in members):
            await asyncio.gather(*(member.send_with_token("TXN.ROLLBACK") for member in members))
            return
        first_waiter = 1 if kind == "chain" else 0
        async with asyncio.TaskGroup() as tasks:
            for index in range(first_waiter, len(members) - 1):
                tasks.create_task(lock_and_commit(members[index], keys[index + 1]))
            tasks.create_task(run_outsider(recorder, random.choice(keys)))
            await asyncio.sleep(random.choice([0, 0.02, 0.02, 0.3]))
            if kind == "chain":
                await members[0].send_with_token("TXN.ROLLBACK")
            tasks.create_task(lock_and_commit(members[-1], keys[0]))
            for server in {member.attempt.server for member in members}:
                tasks.create_task(record_reachability(recorder, server, members, keys))


async def lock_own_key(member: Session, key: str) -> None:
    await member.begin_transaction()
    await member.send_with_token(random.choice(["TXN.GET", "TXN.GETFORUPDATE"]), key)


async def lock_and_commit(session: Session, key: str) -> None:
    await session.send_with_token("TXN.GETFORUPDATE", key)
    await session.send_with_token("TXN.COMMIT")


async def run_outsider(recorder: Recorder, key: str) -> None:
    async with recorder.open_session("outsider") as session:
        await session.begin_transaction()
        await lock_and_commit(session, key)


async def record_reachability(
    recorder: Recorder, server: str, members: list[Session], keys: list[str]
) -> None:
    """Reads `keys` without locks through `server` for as long as every member waits."""
    ring_id = members[0].attempt.parameters["ring"]
    await asyncio.sleep(REACHABILITY_INTERVAL_S)
    while all(member.attempt.steps[-1].name == "TXN.GETFORUPDATE" for member in members):
        async with recorder.open_session("reachability", server, ring=ring_id) as session:
            await session.send_commands(["MGET", *keys], timeout_s=REACHABILITY_LIMIT_S)
        await asyncio.sleep(REACHABILITY_INTERVAL_S)


def restrict_reachability(
    history: list[Attempt], fault_intervals_s: list[tuple[float, float]]
) -> list[Attempt]:
    """Omits the reachability reads that overlap no fault, so that they restart no ring's clock."""
    return [
        attempt
        for attempt in history
        if attempt.kind != "reachability"
        or any(
            start_s - REACHABILITY_LIMIT_S <= attempt.started_s <= end_s
            for start_s, end_s in fault_intervals_s
        )
    ]


def check_rings(history: list[Attempt], report: Report) -> None:
    break_times_s = []
    for ring_id, attempts in group_attempts(history, "ring").items():
        members = [attempt for attempt in attempts if attempt.kind == "ring"]
        # If a member could not lock its own key, all rolled back instead of waiting.
        if not members or not all(member.steps[-1].name == "TXN.COMMIT" for member in members):
            continue
        waits = [member.steps[WAIT_STEP_INDEX] for member in members]
        codes = [member.code for member in members if member.code]
        closed_s = max(wait.sent_s for wait in waits)
        description = f"ring {ring_id}, closed at {closed_s} s, errors {codes}"
        report.add_case(Rule.ONE_VICTIM, bool(codes) and codes.count("DEADLOCK") <= 1, description)
        # The ring is broken when any wait ends. The end of a disconnected wait is unknown.
        if any(wait.code == DISCONNECTED for wait in waits):
            continue
        broken_s = max(closed_s, min(wait.received_s for wait in waits))
        break_times_s.append(broken_s - closed_s)
        failures_s = [a.started_s for a in attempts if a.kind == "reachability" and a.code]
        boundaries_s = sorted([closed_s, broken_s, *(t for t in failures_s if t < broken_s)])
        reachable_s = max(end - start for start, end in pairwise(boundaries_s))
        description += f": lasted {reachable_s:.3f} s among reachable servers"
        report.add_case(Rule.BREAK_TIME, reachable_s <= BREAK_LIMIT_S, description)
    if break_times_s:
        report.notes.append(format_break_times(sorted(break_times_s)))


def format_break_times(sorted_times_s: list[float]) -> str:
    count = len(sorted_times_s)
    slow_count = sum(time_s > BREAK_LIMIT_S for time_s in sorted_times_s)
    return (
        f"ring break times, unreachable servers included: p50 {sorted_times_s[count // 2]:.3f} s, "
        f"p99 {sorted_times_s[count * 99 // 100]:.3f} s, maximum {sorted_times_s[-1]:.3f} s, "
        f"{slow_count} over {BREAK_LIMIT_S} s"
    )
