"""Writes keys with an expiry, and reads them through random servers before and after it."""

import asyncio
import math
import random

from .history import Attempt, group_attempts
from .recorder import Recorder
from .report import Report, Rule

# The largest difference between synchronized server clocks that the check allows.
CLOCK_TOLERANCE_S = 0.25


async def run_expiry(recorder: Recorder) -> None:
    while recorder.is_running():
        key = f"{recorder.prefix}expiry:{recorder.allocate_id()}"
        ttl_ms = random.randint(500, 4000)
        async with recorder.open_session("expiry_write", expiring_key=key) as session:
            write = await session.send_commands(["SET", key, "value", "PX", str(ttl_ms)])
        while not write.error and recorder.get_time_s() < write.received_s + ttl_ms / 1000 + 2:
            async with recorder.open_session("expiry_read", expiring_key=key) as session:
                if random.random() < 0.5:
                    await session.send_commands(["GET", key])
                else:
                    await session.begin_transaction()
                    await session.send_with_token("TXN.GET", key)
                    await session.send_with_token("TXN.COMMIT")
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.05)


def check_expiry(history: list[Attempt], report: Report, clock_skew_from_s: float) -> None:
    """Reads that end after `clock_skew_from_s` are checked only for keys that reappear."""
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
            if read.ended_s >= clock_skew_from_s:
                continue
            if read.ended_s < write.started_s + ttl_s - CLOCK_TOLERANCE_S:
                report.add_case(Rule.NOT_EXPIRED, is_present, description)
            elif read.started_s > write.ended_s + ttl_s + CLOCK_TOLERANCE_S:
                report.add_case(Rule.EXPIRED, not is_present, description)
