"""Corruptions of recorded replies. Each imitates a server bug that one rule must report."""

from collections.abc import Callable

from .dirty_reads import ABORTED_VALUE
from .history import Attempt, Step
from .report import Rule
from .rings import BREAK_LIMIT_S, WAIT_STEP_INDEX

Mutation = Callable[[Attempt], None]


def create_code_mutation(kind: str, old_code: str, new_code: str) -> Mutation:
    """The empty code stands for success."""

    def replace_code(attempt: Attempt) -> None:
        if attempt.kind == kind and attempt.code == old_code:
            for step in attempt.steps:
                step.error = new_code

    return replace_code


def create_read_mutation(kind: str, command_name: str, value: object) -> Mutation:
    def replace_value(attempt: Attempt) -> None:
        for step in attempt.steps:
            if attempt.kind == kind and step.name == command_name:
                step.reply = value

    return replace_value


def commit_duplicate(attempt: Attempt) -> None:
    if attempt.kind == "payment" and attempt.code == "DUPLICATE":
        attempt.steps = [Step(["TXN.COMMIT"], attempt.started_s, attempt.ended_s, "OK", "")]


def drop_scan_page(attempt: Attempt) -> None:
    if attempt.kind in ("scan", "backup") and not attempt.code:
        attempt.steps[1].reply[1] = []


def return_empty_snapshot(attempt: Attempt) -> None:
    if attempt.kind == "mget" and not attempt.code:
        attempt.steps[0].reply = [None] * len(attempt.steps[0].reply)


def repeat_increment_reply(attempt: Attempt) -> None:
    increments = [step for step in attempt.steps if step.name == "INCRBY" and not step.error]
    for step in increments:
        step.reply = increments[-1].reply


def delay_ring_break(attempt: Attempt) -> None:
    if attempt.kind == "ring" and len(attempt.steps) > WAIT_STEP_INDEX:
        attempt.steps[WAIT_STEP_INDEX].received_s += BREAK_LIMIT_S


def end_wait_before_cycle(attempt: Attempt) -> None:
    if attempt.kind == "ring" and not attempt.code:
        wait = attempt.steps[WAIT_STEP_INDEX]
        wait.received_s = wait.sent_s


MUTATIONS: dict[Rule, Mutation] = {
    Rule.DURABLE: create_code_mutation("payment", "CONDITION_FAILED", ""),
    Rule.ABORTED: create_code_mutation("payment", "", "UNAVAILABLE"),
    Rule.ATOMIC: drop_scan_page,
    Rule.ORDERED: drop_scan_page,
    Rule.CURRENT: return_empty_snapshot,
    Rule.EXACTLY_ONCE: commit_duplicate,
    Rule.DUPLICATE: create_code_mutation("payment", "CONDITION_FAILED", "DUPLICATE"),
    Rule.LATE_REPEAT: create_code_mutation("payment", "DUPLICATE", "CONDITION_FAILED"),
    Rule.DECLINE: create_code_mutation("payment", "DUPLICATE", "CONDITION_FAILED"),
    Rule.NO_DIRTY_READ: create_read_mutation("concurrent_read", "TXN.GET", [str(ABORTED_VALUE)]),
    Rule.COUNTER: repeat_increment_reply,
    Rule.REGISTER: create_read_mutation("plain", "MGET", [None, None]),
    Rule.STRIPED: create_code_mutation("counter_write", "CONDITION_FAILED", ""),
    Rule.MIRRORED: create_read_mutation("counter_read", "MGET", ["1", "2"]),
    Rule.RESEND: create_code_mutation("resend", "", "UNAVAILABLE"),
    Rule.LATE_COPY: create_code_mutation("late_copy", "OUTCOME_UNKNOWN", ""),
    Rule.FINAL_DECLINE: create_code_mutation("decline_repeat", "CONDITION_FAILED", ""),
    Rule.MISMATCH: create_code_mutation("mismatch", "IDEMPOTENCY_MISMATCH", ""),
    Rule.BREAK_TIME: delay_ring_break,
    Rule.ONE_VICTIM: create_code_mutation("ring", "", "DEADLOCK"),
    Rule.TRUE_CYCLE: end_wait_before_cycle,
    Rule.NO_FALSE_DEADLOCK: create_code_mutation("ordered", "LOCK_TIMEOUT", "DEADLOCK"),
    Rule.LOCK_TIMEOUT: create_code_mutation("ring", "DEADLOCK", "LOCK_TIMEOUT"),
    Rule.ERROR_CODE: create_code_mutation("ring", "DEADLOCK", "ERR"),
    Rule.NOT_EXPIRED: create_read_mutation("expiry_read", "GET", None),
    Rule.EXPIRED: create_read_mutation("expiry_read", "GET", "value"),
    Rule.STAYS_EXPIRED: create_read_mutation("expiry_read", "GET", "value"),
    Rule.RECOVERED: create_code_mutation("final", "", "UNAVAILABLE"),
}
