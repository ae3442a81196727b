"""Replays the change feed as the serial order, and compares every recorded reply with it."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from enum import Enum
from typing import Any

from ..history import UNKNOWN_CODES, Attempt, group_attempts
from ..report import Report
from .workload import BACKLOG_LIMIT_S, MIN_SETTLED_TOTAL, ROLLBACK_LIMIT_S

FeedLine = dict[str, Any]
RETRYABLE_CODES = (
    "DEADLOCK",
    "ABORTED",
    "LOCK_TIMEOUT",
    "TXN_TIMEOUT",
    "UNAVAILABLE",
    "OVERLOADED",
)
EXPECTED_REPEAT_CLAIMS = {
    "same_digest": "COMMITTED",
    "declined_digest": "DECLINED",
    "other_digest": "IDEMPOTENCY_MISMATCH",
}
# A slower lock-free read shows a fault, during which time limits do not apply.
MAX_READ_DURATION_S = 0.5


class SettlementRule(Enum):
    FEED_ORDER = "commits come in timestamp order, and after every earlier resolved timestamp"
    FEED_ONCE = "each commit of the feed belongs to one request, and no request has two"
    FEED_WHOLE = "a commit has its request's writes; a settlement moves the replayed balances"
    REPLY = "each reply has a documented code, and agrees with the feed"
    FLOOR = "no debit crosses its floor in the replay"
    DECLINE = "a replayed state within the request's duration justifies its decline"
    SNAPSHOT = "a read of all accounts equals a replayed state within its duration"
    OUTCOME = "TXN.OUTCOME and getOutcome show every acknowledged outcome, and no other"
    DIGEST = "a used key repeats its commit or decline for the same digest, and refuses another"
    ROLLBACK = "a rollback cancels a commit that waits before it on the same connection"
    BACKLOG = "a commit behind 3,000 credits that wait for its lock ends within 2 s"
    RESTORE = "a restore to a timestamp equals the replay up to it"


@dataclass
class Request:
    attempts: list[Attempt]
    # COMMITTED, DECLINED or None, according to the feed.
    outcome: str | None = None
    started_s: float = field(init=False)
    acknowledged_s: float = field(init=False)

    def __post_init__(self) -> None:
        self.started_s = min(attempt.started_s for attempt in self.attempts)
        decided = [a for a in self.attempts if get_claim(a) in ("COMMITTED", "DECLINED")]
        self.acknowledged_s = min((attempt.ended_s for attempt in decided), default=math.inf)


@dataclass
class Commit:
    timestamp: int
    request: Request
    new_values: dict[str, int]


def get_claim(attempt: Attempt) -> str:
    """Returns COMMITTED, DECLINED, NO_RECORD, UNKNOWN, ABORTED, or an undocumented code."""
    step = attempt.failed_step or attempt.steps[-1]
    if not step.error:
        if step.name == "TXN.DECLINE":
            return "DECLINED"
        return "NO_RECORD" if str(step.reply).startswith("DECLINED") else "COMMITTED"
    if step.code in UNKNOWN_CODES:
        return "UNKNOWN"
    if step.code in RETRYABLE_CODES or (attempt.kind == "rollback" and step.code == "ERR"):
        return "ABORTED"
    return {"DUPLICATE": "COMMITTED", "CONDITION_FAILED": "DECLINED"}.get(step.code, step.code)


def collect_requests(history: list[Attempt]) -> dict[str, Request]:
    """Splits each pipeline into its requests, and omits rollbacks."""
    attempts = []
    for attempt in history:
        if attempt.kind == "backlog":
            for step in attempt.steps[1:-1]:
                parameters = attempt.parameters | {"request": step.command[1]}
                attempts.append(replace(attempt, parameters=parameters, steps=[step]))
        if attempt.kind in ("backlog", "rollback"):
            steps = [step for step in attempt.steps if step.name in ("TXN.BEGIN", "TXN.COMMIT")]
            attempt = replace(attempt, steps=steps)
        attempts.append(attempt)
    return {key: Request(group) for key, group in group_attempts(attempts, "request").items()}


def replay_feed(feed: list[FeedLine], requests: dict[str, Request], report: Report) -> list[Commit]:
    commits: list[Commit] = []
    values: defaultdict[str, int] = defaultdict(int)
    min_timestamp = 0
    for line in feed:
        if line["type"] == "resolved":
            min_timestamp = max(min_timestamp, line["timestamp"] + 1)
            continue
        report.add_case(SettlementRule.FEED_ORDER, line["timestamp"] >= min_timestamp, str(line))
        min_timestamp = max(min_timestamp, line["timestamp"])
        records = [write["key"] for write in line["writes"] if write.get("idempotency_record")]
        request = requests.get(records[0]) if len(records) == 1 else None
        report.add_case(SettlementRule.FEED_ONCE, bool(request and not request.outcome), str(line))
        if not request:
            continue
        writes = [
            (write["key"], write["op"], int(write.get("delta", write.get("value"))))
            for write in line["writes"]
            if write["key"] not in records
        ]
        parameters = request.attempts[0].parameters
        is_declined = not writes and ("floor" in parameters or "counters" in parameters)
        request.outcome = "DECLINED" if is_declined else "COMMITTED"
        expected = [] if is_declined else list_expected_writes(parameters, values)
        description = f"expected {expected}, got {line}"
        report.add_case(SettlementRule.FEED_WHOLE, sorted(writes) == sorted(expected), description)
        for key, operation, operand in writes:
            values[key] = operand + (values[key] if operation == "add" else 0)
        if writes and "floor" in parameters:
            balance = values[parameters["adds"][0][0]]
            report.add_case(SettlementRule.FLOOR, balance >= parameters["floor"], description)
        commits.append(Commit(line["timestamp"], request, {key: values[key] for key, *_ in writes}))
    return commits


def list_expected_writes(
    parameters: dict[str, Any], values: dict[str, int]
) -> list[tuple[str, str, int]]:
    if "adds" in parameters:
        return [(key, "add", delta) for key, delta in parameters["adds"]]
    total = sum(values[key] for key in parameters["counters"])
    return [(parameters["payee"], "add", total), *((k, "put", 0) for k in parameters["counters"])]


class StateIndex:
    """The replayed states of sets of keys."""

    def __init__(self, commits: list[Commit]) -> None:
        self._commits = commits
        self._versions: dict[tuple[str, ...], list[tuple[Request, tuple[int, ...]]]] = {}

    def list_states(self, keys: list[str], start_s: float, end_s: float) -> list[tuple[int, ...]]:
        """Returns the states that a read from `start_s` to `end_s` may see in real-time order."""
        states = [(0,) * len(keys)]
        versions = iter(self._list_versions(tuple(keys)))
        for request, state in versions:
            if request.started_s > end_s:
                break
            if request.acknowledged_s < start_s:
                states.clear()
            states.append(state)
        return [] if any(request.acknowledged_s < start_s for request, _ in versions) else states

    def _list_versions(self, keys: tuple[str, ...]) -> list[tuple[Request, tuple[int, ...]]]:
        if keys not in self._versions:
            values = dict.fromkeys(keys, 0)
            self._versions[keys] = []
            for commit in self._commits:
                if changes := {k: v for k, v in commit.new_values.items() if k in values}:
                    values |= changes
                    self._versions[keys].append((commit.request, tuple(values.values())))
        return self._versions[keys]


def check_request(key: str, request: Request, index: StateIndex, report: Report) -> None:
    claims = {get_claim(attempt) for attempt in request.attempts} - {"ABORTED"}
    is_truthful = claims - {"UNKNOWN"} <= {request.outcome or "NO_RECORD"}
    replies = [(a.label, a.started_s, a.steps[-1].error[:200] or "OK") for a in request.attempts]
    description = f"{key} is {request.outcome} in the feed after {replies}"
    has_cause = bool(claims) or not request.outcome
    report.add_case(SettlementRule.REPLY, is_truthful and has_cause, description)
    attempt = request.attempts[-1]
    if get_claim(attempt) == "DECLINED" and "floor" in attempt.parameters:
        payer, delta = attempt.parameters["adds"][0]
        states = index.list_states([payer], request.started_s, attempt.ended_s)
        is_justified = any(balance + delta < attempt.parameters["floor"] for (balance,) in states)
        report.add_case(SettlementRule.DECLINE, is_justified, f"{description}: {states}")
    elif get_claim(attempt) in ("DECLINED", "NO_RECORD"):
        # A settlement's reason is the total that it has read, possibly in an earlier attempt.
        step = attempt.failed_step or attempt.steps[-1]
        reason = step.command[-1] if step.name == "TXN.DECLINE" else step.error or step.reply
        total = int(reason.split()[-1])
        started_s = request.started_s if step.error else attempt.started_s
        states = index.list_states(attempt.parameters["counters"], started_s, attempt.ended_s)
        is_justified = total < MIN_SETTLED_TOTAL and total in map(sum, states)
        report.add_case(SettlementRule.DECLINE, is_justified, f"{description}: {total}, {states}")


def check_outcome(query: Attempt, requests: dict[str, Request], report: Report) -> None:
    step = query.steps[0]
    request = requests[step.command[1]]
    is_pending = step.reply is None and request.acknowledged_s > step.sent_s
    is_correct = step.code in (*RETRYABLE_CODES, "DISCONNECTED") or (
        not step.error and (step.reply == request.outcome or is_pending)
    )
    report.add_case(SettlementRule.OUTCOME, is_correct, f"{request.outcome}: {step}")


def check_digest(repeat: Attempt, report: Report) -> None:
    """A repeat that committed again would also violate FEED_ONCE."""
    expected = EXPECTED_REPEAT_CLAIMS[repeat.kind]
    if (claim := get_claim(repeat)) not in ("ABORTED", "UNKNOWN"):
        report.add_case(SettlementRule.DIGEST, claim == expected, str(repeat))


def is_responsive(attempt: Attempt) -> bool:
    return not any(s.error or s.received_s - s.sent_s > MAX_READ_DURATION_S for s in attempt.steps)


def check_rollback(holder: Attempt, request: Request, report: Report) -> None:
    """A paused server reads its pipeline late, so the reads through it must have been quick."""
    waiter = request.attempts[0]
    blocked_s = holder.steps[-1].sent_s - waiter.steps[-1].sent_s
    is_blocked = len(waiter.steps) > 1 and blocked_s >= ROLLBACK_LIMIT_S - 0.1
    if is_blocked and is_responsive(holder):
        report.add_case(SettlementRule.ROLLBACK, not request.outcome, str(waiter))


def check_backlog(reader: Attempt, report: Report) -> None:
    """The key exists once the holder has ended, because it or a credit then commits."""
    if is_responsive(reader):
        absent_s = [step.sent_s for step in reader.steps if step.reply is None]
        duration_s = max(absent_s, default=reader.started_s) - reader.started_s
        description = f"{reader.label} at {reader.started_s} s took {duration_s:.2f} s"
        report.add_case(SettlementRule.BACKLOG, duration_s <= BACKLOG_LIMIT_S, description)


def check_restore(scan: Attempt, commits: list[Commit], report: Report) -> None:
    expected: dict[str, str | None] = {}
    for commit in commits:
        if commit.timestamp <= scan.parameters["timestamp"]:
            expected |= {key: str(value) for key, value in commit.new_values.items()}
            expected[commit.request.attempts[0].parameters["request"]] = commit.request.outcome
    restored = {entry for step in scan.steps for entry in step.list_reads()}
    differences = list(restored ^ set(expected.items()))
    description = f"{scan.parameters}: {len(differences)} differences, such as {differences[:4]}"
    report.add_case(SettlementRule.RESTORE, not differences, description)


def check_settlements(history: list[Attempt], feed: list[FeedLine]) -> Report:
    report = Report(SettlementRule)
    requests = collect_requests(history)
    commits = replay_feed(feed, requests, report)
    index = StateIndex(commits)
    codes: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for key, request in requests.items():
        check_request(key, request, index, report)
        for attempt in request.attempts:
            codes[attempt.kind][attempt.code or "OK"] += 1
    report.notes += [f"{kind}: {dict(counts)}" for kind, counts in sorted(codes.items())]
    for attempt in history:
        if attempt.kind == "outcome":
            check_outcome(attempt, requests, report)
        elif attempt.kind in EXPECTED_REPEAT_CLAIMS:
            check_digest(attempt, report)
        elif attempt.kind == "rollback_holder" and not attempt.steps[0].error:
            check_rollback(attempt, requests[attempt.parameters["blocked"]], report)
        elif attempt.kind == "backlog_reads":
            check_backlog(attempt, report)
        elif attempt.kind == "restore":
            check_restore(attempt, commits, report)
        elif attempt.kind == "accounts" and not attempt.code:
            step = attempt.steps[0]
            states = index.list_states(step.command[1:], step.sent_s, step.received_s)
            state = tuple(int(value or 0) for value in step.reply)
            report.add_case(SettlementRule.SNAPSHOT, state in states, f"{attempt.label}: {state}")
    return report
