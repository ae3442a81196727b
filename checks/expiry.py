"""Writes keys with an expiry, and reads them through random servers before and after it."""

import asyncio
import math
import random

from .history import DISCONNECTED, Attempt, group_attempts
from .recorder import Recorder
from .report import Report, Rule

# How late expiry may be. A restart adds RESTART_DELAY_S and the time for which the server was down.
MAX_DELAY_S = 0.25
RESTART_DELAY_S = 5
# How long after its last refused connection a restarted server is taken to become a leader.
TAKEOVER_S = 10


async def run_expiry(recorder: Recorder) -> None:
    while recorder.is_running():
        key = f"{recorder.prefix}expiry:{recorder.allocate_id()}"
        ttl_ms = random.randint(500, 4000)
        async with recorder.open_session("expiry_write", expiring_key=key) as session:
            write = await session.send_commands(["SET", key, "value", "PX", str(ttl_ms)])
        expiry_s, extra_s = write.received_s + ttl_ms / 1000, 2
        while not write.error and recorder.get_time_s() < expiry_s + extra_s:
            async with recorder.open_session("expiry_read", expiring_key=key) as session:
                if random.random() < 0.5:
                    await session.send_commands(["GET", key])
                else:
                    await session.begin_transaction()
                    await session.send_with_token("TXN.GET", key)
                    await session.send_with_token("TXN.COMMIT")
            is_absent = any((key, None) in step.list_reads() for step in session.attempt.steps)
            extra_s = 2 if is_absent else 30
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.05)


def compute_max_delay(disconnects_s: list[float], write: Attempt, read: Attempt) -> float:
    times_s = [t for t in disconnects_s if write.started_s - TAKEOVER_S < t < read.ended_s]
    return MAX_DELAY_S + (RESTART_DELAY_S + max(times_s) - min(times_s) if times_s else 0)


def check_expiry(history: list[Attempt], report: Report) -> None:
    disconnects_s = [
        a.started_s for a in history if "expiring_key" in a.parameters and a.code == DISCONNECTED
    ]
    for key, (write, *reads) in group_attempts(history, "expiring_key").items():
        ttl_s = int(write.steps[0].command[-1]) / 1000
        absent_since_s = math.inf
        for read in reads:
            if read.code:
                continue
            is_present = any((key, "value") in step.list_reads() for step in read.steps)
            description = f"{read.label} at {read.started_s} s: {key}"
            if read.started_s > absent_since_s:
                report.add_case(Rule.STAYS_EXPIRED, not is_present, description)
            if not is_present:
                absent_since_s = min(absent_since_s, read.ended_s)
            if read.ended_s < write.started_s + ttl_s:
                report.add_case(Rule.NOT_EXPIRED, is_present, description)
            elif read.started_s > write.ended_s + ttl_s + compute_max_delay(
                disconnects_s, write, read
            ):
                report.add_case(Rule.EXPIRED, not is_present, description)
