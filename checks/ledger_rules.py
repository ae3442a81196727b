"""Checks durability, atomicity, idempotency, declines and snapshots of each ledger."""

from collections import Counter
from dataclasses import dataclass
from itertools import pairwise

from .history import Attempt, group_attempts
from .ledger_workload import FLOOR
from .report import Report, Rule

SNAPSHOT_KINDS = ("mget", "readonly", "scan", "backup", "final")


@dataclass
class Snapshot:
    """One ledger as one successful read saw it."""

    kind: str
    description: str
    started_s: float
    balances: Counter[str]
    writer_labels: set[str]
    has_repeated_key: bool


def check_ledgers(history: list[Attempt], report: Report) -> None:
    ledgers = group_attempts([a for a in history if a.kind == "payment"], "ledger")
    snapshots = collect_snapshots(history, list(ledgers))
    for ledger, attempts in ledgers.items():
        final = next((s for s in snapshots[ledger] if s.kind == "final"), None)
        report.add_case(Rule.RECOVERED, final is not None, f"ledger {ledger}")
        check_snapshots(snapshots[ledger], attempts, report)
        if final:
            check_outcomes(attempts, final.writer_labels, report)
            check_declines(attempts, final.writer_labels, report)


def list_entries(attempt: Attempt) -> list[tuple[str, str]]:
    entries = [entry for step in attempt.steps for entry in step.list_reads()]
    return [(key, value) for key, value in entries if value is not None]


def collect_snapshots(history: list[Attempt], ledgers: list[int]) -> dict[int, list[Snapshot]]:
    snapshots: dict[int, list[Snapshot]] = {ledger: [] for ledger in ledgers}
    for attempt in history:
        if attempt.kind not in SNAPSHOT_KINDS or attempt.code:
            continue
        covered_ledgers = ledgers if attempt.kind == "backup" else [attempt.parameters["ledger"]]
        entries: dict[int, list[tuple[str, str]]] = {ledger: [] for ledger in covered_ledgers}
        for key, value in list_entries(attempt):
            _, ledger_text, name = key.rsplit(":", 2)
            entries[int(ledger_text)].append((name, value))
        for ledger, pairs in entries.items():
            snapshot = Snapshot(
                kind=attempt.kind,
                description=f"{attempt.kind} {attempt.label} of ledger {ledger}",
                started_s=attempt.parameters.get("backup_started_s", attempt.started_s),
                balances=Counter({name: int(value) for name, value in pairs if name[0] == "a"}),
                writer_labels={value for name, value in pairs if name[0] == "r"},
                has_repeated_key=len(dict(pairs)) < len(pairs),
            )
            snapshots[ledger].append(snapshot)
    return snapshots


def sum_payments(attempts: list[Attempt]) -> Counter[str]:
    balances: Counter[str] = Counter()
    for attempt in attempts:
        balances[attempt.parameters["source"]] -= attempt.parameters["amount"]
        balances[attempt.parameters["target"]] += attempt.parameters["amount"]
    return balances


def check_snapshots(snapshots: list[Snapshot], attempts: list[Attempt], report: Report) -> None:
    acknowledged = [attempt for attempt in attempts if attempt.is_acknowledged]
    for snapshot in snapshots:
        expected = sum_payments([a for a in attempts if a.label in snapshot.writer_labels])
        respects_floor = min(expected.values(), default=0) >= FLOOR
        report.add_case(
            Rule.ATOMIC,
            snapshot.balances == expected and respects_floor and not snapshot.has_repeated_key,
            f"{snapshot.description}: read {snapshot.balances}, expected {expected}",
        )
        earlier_labels = {a.label for a in acknowledged if a.ended_s < snapshot.started_s}
        missing = earlier_labels - snapshot.writer_labels
        report.add_case(Rule.CURRENT, not missing, f"{snapshot.description} lacks {missing}")
    ordered = sorted(snapshots, key=lambda s: (s.kind == "final", len(s.writer_labels)))
    for earlier, later in pairwise(ordered):
        extra = earlier.writer_labels - later.writer_labels
        description = f"{earlier.description} has {extra}, unlike {later.description}"
        report.add_case(Rule.ORDERED, not extra, description)


def check_outcomes(attempts: list[Attempt], applied_labels: set[str], report: Report) -> None:
    for resends in group_attempts(attempts, "record").values():
        commits = [a for a in resends if a.is_acknowledged or a.label in applied_labels]
        if len(resends) > 1:
            report.add_case(Rule.EXACTLY_ONCE, len(commits) <= 1, str([a.label for a in commits]))
        for attempt in resends:
            if attempt.is_acknowledged:
                report.add_case(Rule.DURABLE, attempt.label in applied_labels, attempt.label)
            elif not attempt.may_have_committed:
                report.add_case(Rule.ABORTED, attempt.label not in applied_labels, attempt.label)
            if attempt.code == "DUPLICATE":
                refused_s = attempt.steps[0].received_s
                follows_commit = any(a.steps[-1].sent_s < refused_s for a in commits)
                report.add_case(Rule.DUPLICATE, follows_commit, attempt.label)
            if any(a.is_acknowledged and a.ended_s < attempt.started_s for a in commits):
                has_outcome = attempt.code in ("", "CONDITION_FAILED")
                report.add_case(Rule.LATE_REPEAT, not has_outcome, attempt.label)


def check_declines(attempts: list[Attempt], applied_labels: set[str], report: Report) -> None:
    """Compares each decline with the lowest balance that any real-time order allows."""
    applied = [attempt for attempt in attempts if attempt.label in applied_labels]
    attempts_by_record = group_attempts(attempts, "record")
    for decline in attempts:
        if decline.code != "CONDITION_FAILED":
            continue
        # TXN.BEGIN repeats the decline that an earlier attempt has stored.
        resends = attempts_by_record[decline.parameters["record"]]
        started_s = min(a.started_s for a in (resends if decline.steps[0].error else [decline]))
        account, amount = decline.parameters["source"], decline.parameters["amount"]
        preceding = [
            attempt
            for attempt in applied
            if (attempt.is_acknowledged and attempt.ended_s < started_s)
            or (
                attempt.parameters["source"] == account
                and attempt.steps[-1].sent_s < decline.ended_s
            )
        ]
        lowest_balance = sum_payments(preceding)[account]
        description = f"{decline.label}: amount {amount}, balance at least {lowest_balance}"
        is_applied = any(attempt.label in applied_labels for attempt in resends)
        is_justified = lowest_balance - amount < FLOOR and not is_applied
        report.add_case(Rule.DECLINE, is_justified, description)
