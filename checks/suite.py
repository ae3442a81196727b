"""Runs every workload, and applies every rule to the resulting history."""

import asyncio
from collections import Counter, defaultdict

from .backups import run_backups
from .counters import COUNTER_COUNT, CounterWorkload, check_counters
from .dirty_reads import (
    check_dirty_reads,
    run_aborting_writes,
    run_concurrent_reads,
    run_locked_writes,
)
from .error_rules import check_errors
from .expiry import check_expiry, run_expiry
from .history import Attempt
from .ledger_rules import check_ledgers
from .ledger_workload import LedgerWorkload
from .ordered_locking import run_ordered_locking
from .plain_commands import (
    PLAIN_CLIENT_COUNT,
    check_plain_commands,
    read_final_hot_keys,
    run_plain_commands,
)
from .plain_timeouts import run_blocked_writes
from .recorder import Recorder
from .report import Report
from .resends import ResendWorkload, check_resends
from .rings import check_rings, run_rings

CLIENTS_PER_WORKLOAD = 8


async def record_history(
    recorder: Recorder, shared_keys: list[str], launcher: str | None = None, restore_port: int = 0
) -> None:
    """With `launcher`, also takes backups and restores them on `restore_port`."""
    ledger = LedgerWorkload(recorder)
    resends = ResendWorkload(recorder)
    contended_key = f"{recorder.prefix}contended"
    async with asyncio.TaskGroup() as tasks:
        for _ in range(CLIENTS_PER_WORKLOAD):
            tasks.create_task(ledger.run_payments())
            tasks.create_task(ledger.run_snapshots())
            tasks.create_task(resends.run_requests())
            tasks.create_task(resends.run_expiring_requests())
            tasks.create_task(resends.run_late_requests())
            tasks.create_task(run_rings(recorder))
            tasks.create_task(run_ordered_locking(recorder))
            tasks.create_task(run_expiry(recorder))
            tasks.create_task(run_locked_writes(recorder, contended_key))
        tasks.create_task(ledger.run_scans())
        tasks.create_task(run_blocked_writes(recorder))
        for index in range(COUNTER_COUNT):
            tasks.create_task(CounterWorkload(recorder, index).run_rounds())
        for client_index in range(PLAIN_CLIENT_COUNT):
            tasks.create_task(run_plain_commands(recorder, client_index))
        for key in [contended_key, *shared_keys]:
            tasks.create_task(run_aborting_writes(recorder, key))
            tasks.create_task(run_concurrent_reads(recorder, key))
            tasks.create_task(run_concurrent_reads(recorder, key))
        if launcher:
            tasks.create_task(run_backups(recorder, launcher, restore_port, ledger.prefix))
    await ledger.read_final_state()
    await resends.read_final_state()
    await read_final_hot_keys(recorder, recorder.duration_s)


def check_history(history: list[Attempt]) -> Report:
    report = Report()
    codes_by_kind: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for attempt in history:
        codes_by_kind[attempt.kind][attempt.code or "OK"] += 1
    report.notes.append(f"{len(history)} attempts")
    report.notes += [f"{kind}: {dict(codes)}" for kind, codes in sorted(codes_by_kind.items())]
    check_ledgers(history, report)
    check_plain_commands(history, report)
    check_counters(history, report)
    check_resends(history, report)
    check_rings(history, report)
    check_errors(history, report)
    check_dirty_reads(history, report)
    check_expiry(history, report)
    return report
