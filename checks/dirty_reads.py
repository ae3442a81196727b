"""Prepares writes that abort, and checks that no kind of read returns them."""

import asyncio
import random

from .history import Attempt
from .recorder import Recorder
from .report import Report, Rule

# Far above any real balance, so that a value which another client derived from it is recognized.
ABORTED_VALUE = 10**17
PRIVATE_KEY_COUNT = 16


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
            await blocker.send_with_token("TXN.GETFORUPDATE", empty_account)
            if random.random() < 0.7:
                await writer.send_with_token("TXN.GETFORUPDATE", key)
            operations = ["SET", key, str(ABORTED_VALUE), "ADDMIN", empty_account, "-1", "0"]
            commit = asyncio.create_task(writer.send_with_token("TXN.COMMIT", *operations))
            await asyncio.sleep(random.uniform(0, 0.02))
            await blocker.send_with_token("TXN.ROLLBACK")
            await commit
        await asyncio.sleep(0.25)


async def run_locked_writes(recorder: Recorder, key: str) -> None:
    """Writes its label to `key` with every lock held, which allows early lock release.

    Such a commit aborts only if it has lost a lock. So it first holds locks on many shards for
    long enough that a leader change or a split is likely to take one.
    """
    while recorder.is_running():
        async with recorder.open_session("locked_write") as writer:
            label = writer.attempt.label
            private_keys = [f"{recorder.prefix}{label}:{i}" for i in range(PRIVATE_KEY_COUNT)]
            await writer.begin_transaction()
            await writer.send_with_token("TXN.GETFORUPDATE", *private_keys)
            await asyncio.sleep(random.uniform(0, 2))
            await writer.send_with_token("TXN.GETFORUPDATE", key)
            # Readers queue for the lock meanwhile.
            await asyncio.sleep(0.03)
            await writer.send_with_token("TXN.COMMIT", "SET", key, label)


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
                await session.send_with_token(read, key)
                await session.send_with_token("TXN.ROLLBACK")
        await asyncio.sleep(0.02)


def is_aborted_value(value: str, aborted_labels: set[str]) -> bool:
    return int(value) >= ABORTED_VALUE // 1000 if value.isdigit() else value in aborted_labels


def check_dirty_reads(history: list[Attempt], report: Report) -> None:
    aborted_labels = {
        a.label for a in history if a.kind == "locked_write" and not a.may_have_committed
    }
    for attempt in history:
        if attempt.kind == "aborting_write":
            report.add_case(Rule.ABORTED, not attempt.is_acknowledged, attempt.label)
        elif attempt.kind == "concurrent_read":
            for step in attempt.steps:
                for _, value in step.list_reads():
                    is_committed = not is_aborted_value(value or "", aborted_labels)
                    description = f"{attempt.label}: {step.command} returned {step.reply}"
                    report.add_case(Rule.NO_DIRTY_READ, is_committed, description)
