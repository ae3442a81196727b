"""Prepares writes that must abort, and checks that no kind of read returns them."""

import asyncio
import random

from .history import Attempt
from .recorder import Recorder
from .report import Report, Rule

# Far above any real balance, so that a value which another client derived from it is recognized.
ABORTED_VALUE = 10**17


async def run_aborting_writes(recorder: Recorder, key: str) -> None:
    """Writes `key` together with a debit that waits for a lock and then fails its floor."""
    is_shared_key = not key.startswith(recorder.prefix)
    while recorder.is_running():
        empty_account = f"{recorder.prefix}empty:{recorder.allocate_id()}"
        async with (
            recorder.open_session("blocker") as blocker,
            recorder.open_session("aborting_write", is_shared_key=is_shared_key) as writer,
        ):
            await asyncio.gather(blocker.begin_transaction(), writer.begin_transaction())
            await blocker.send_commands(["TXN.GETFORUPDATE", empty_account])
            if random.random() < 0.7:
                await writer.send_commands(["TXN.GETFORUPDATE", key])
            write = ["TXN.SET", key, str(ABORTED_VALUE)]
            debit = ["TXN.ADD", empty_account, "-1", "MIN", "0"]
            commit = asyncio.create_task(writer.send_commands(write, debit, ["TXN.COMMIT"]))
            await asyncio.sleep(random.uniform(0, 0.02))
            await blocker.send_commands(["TXN.ROLLBACK"])
            await commit
        await asyncio.sleep(0.25)


async def run_concurrent_reads(recorder: Recorder, key: str) -> None:
    is_shared_key = not key.startswith(recorder.prefix)
    while recorder.is_running():
        read = random.choice(["GET", "TXN.GET", "TXN.GETFORUPDATE"])
        async with recorder.open_session("concurrent_read", is_shared_key=is_shared_key) as session:
            if read == "GET":
                await session.send_commands([read, key])
            else:
                is_readonly = read == "TXN.GET" and random.random() < 0.5
                await session.begin_transaction(*(["READONLY"] if is_readonly else []))
                await session.send_commands([read, key], ["TXN.ROLLBACK"])
        await asyncio.sleep(0.02)


def check_dirty_reads(history: list[Attempt], report: Report) -> None:
    for attempt in history:
        if attempt.kind == "aborting_write":
            report.add_case(Rule.ABORTED, not attempt.is_acknowledged, attempt.label)
        elif attempt.kind == "concurrent_read":
            for step in attempt.steps:
                if "GET" in step.name and not step.error:
                    is_committed = int(step.reply or 0) < ABORTED_VALUE // 1000
                    description = f"{attempt.label}: {step.command} returned {step.reply}"
                    report.add_case(Rule.NO_DIRTY_READ, is_committed, description)
