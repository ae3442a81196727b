"""Checks that every error in the history is truthful, above all DEADLOCK."""

import math
import re

from .history import DISCONNECTED, UNKNOWN_CODES, Attempt, Step
from .plain_timeouts import PLAIN_LOCK_TIMEOUT_MS
from .recorder import REPLY_TIMEOUT_S
from .report import Report, Rule

ACYCLIC_KINDS = ("ordered", "chain", "outsider")
GENERAL_CODES = (
    "DEADLOCK",
    "ABORTED",
    "LOCK_TIMEOUT",
    "TXN_TIMEOUT",
    "UNAVAILABLE",
    "OVERLOADED",
    DISCONNECTED,
)
COMMAND_CODES: dict[str, tuple[str, ...]] = {
    "TXN.BEGIN": ("DUPLICATE",),
    "TXN.COMMIT": ("CONDITION_FAILED", "OUTCOME_UNKNOWN"),
    "TXN.EXEC": ("CONDITION_FAILED", "OUTCOME_UNKNOWN", "IDEMPOTENCY_MISMATCH"),
    **dict.fromkeys(["SET", "MSET", "DEL", "INCRBY", "ADD"], ("OUTCOME_UNKNOWN",)),
}
DEFAULT_LOCK_TIMEOUT_MS = 10_000
TIMER_RESOLUTION_MS = 25
MEMBER_PATTERN = re.compile(
    r'\((?P<label>[^()]*)\) waits for (?P<mode>\w+) on "?(?P<key>[^\s"]+)"? '
    r"at shard \d+, held (?P<held_mode>\w+) by"
)


def check_errors(history: list[Attempt], report: Report) -> None:
    attempts_by_label = {attempt.label: attempt for attempt in history}
    rollback_times_s = {
        attempt.steps[0].command[1]: attempt.steps[0].sent_s
        for attempt in history
        if attempt.steps[0].name == "TXN.ROLLBACK"
    }
    holders = [
        step
        for attempt in history
        for step in attempt.steps
        if step.name == "TXN.EXEC" or (step.code == "OUTCOME_UNKNOWN" and list_written_keys(step))
    ]
    for attempt in history:
        if attempt.kind in ACYCLIC_KINDS:
            report.add_case(Rule.NO_FALSE_DEADLOCK, attempt.code != "DEADLOCK", attempt.label)
        for rollback in attempt.steps:
            if rollback.name == "TXN.ROLLBACK" and rollback.code != DISCONNECTED:
                is_confirmed = rollback.reply == "OK" and not rollback.error
                is_ok = is_confirmed or is_unconfirmed(attempt, rollback)
                report.add_case(Rule.ERROR_CODE, is_ok, f"{attempt.label}: {rollback}")
        if "hot_key" in attempt.parameters or attempt.steps[0].name == "TXN.EXEC":
            # These commands fail independently, and their cycles name no attempt.
            for command in attempt.steps:
                if command.error:
                    check_error(attempt, command, [], holders, report)
            continue
        step = attempt.failed_step
        if not step:
            continue
        # A commit after the client's own rollback on another connection is a malformed request.
        if step.name == "TXN.COMMIT" and step.code == "ERR" and "rolled back" in step.error:
            if rollback_times_s.get(step.command[1], math.inf) < step.received_s:
                continue
        later_steps = attempt.steps[attempt.steps.index(step) + 1 :]
        check_error(attempt, step, later_steps, holders, report)
        # A cycle through a key of another application has members that are not in the history.
        if step.code == "DEADLOCK" and not attempt.parameters.get("is_shared_key"):
            is_true = is_true_cycle(attempt, step, attempts_by_label)
            report.add_case(Rule.TRUE_CYCLE, is_true, describe_error(attempt, step))


def is_unconfirmed(attempt: Attempt, step: Step) -> bool:
    """Returns whether `step` has the documented error for an unreachable owner of its token."""
    is_read_only = "READONLY" in attempt.steps[0].command
    expected_code = "UNAVAILABLE" if is_read_only else "OUTCOME_UNKNOWN"
    return step.is_owner_unreachable and step.code == expected_code


def is_stored_decline(attempt: Attempt, step: Step) -> bool:
    return step.name == "TXN.DECLINE" and "IDEMPOTENCY" in attempt.steps[0].command


def describe_error(attempt: Attempt, step: Step) -> str:
    return f"{attempt.label} at {step.sent_s} s: {step.name}: {step.error[:600]}"


def check_error(
    attempt: Attempt, step: Step, later_steps: list[Step], holders: list[Step], report: Report
) -> None:
    """Checks the code of `step`, after which `later_steps` must fail too."""
    description = describe_error(attempt, step)
    documented_codes = GENERAL_CODES + COMMAND_CODES.get(step.name, ())
    if "MIN" in step.command or "IDEMPOTENCY" in step.command:
        documented_codes += ("CONDITION_FAILED",)
    if is_unconfirmed(attempt, step) or "PXAT" in step.command or is_stored_decline(attempt, step):
        documented_codes += ("OUTCOME_UNKNOWN",)
    # The token's owner repeats the code. A server that cannot reach the owner does not know it.
    unreachable_codes = ("UNAVAILABLE", *UNKNOWN_CODES)
    later_codes = GENERAL_CODES if step.code in unreachable_codes else (step.code,)
    has_ended = all(
        later.code in (*later_codes, *unreachable_codes)
        for later in later_steps
        if later.name != "TXN.ROLLBACK"
    )
    report.add_case(Rule.ERROR_CODE, step.code in documented_codes and has_ended, description)
    if step.code == "LOCK_TIMEOUT":
        # A plain command's shorter limit applies only behind a recorded holder of its key.
        limit_ms = attempt.parameters.get("lock_timeout_ms", DEFAULT_LOCK_TIMEOUT_MS)
        if list_written_keys(step) and any(is_blocked_by(attempt, step, h) for h in holders):
            limit_ms = PLAIN_LOCK_TIMEOUT_MS
        waited_ms = (step.received_s - find_earliest_start_s(attempt, step)) * 1000
        is_due = waited_ms >= limit_ms - TIMER_RESOLUTION_MS
        report.add_case(Rule.LOCK_TIMEOUT, is_due, f"{description} after {waited_ms:.0f} ms")


def find_earliest_start_s(attempt: Attempt, step: Step) -> float:
    """Returns a lower bound on the start of `step`. Pipelined plain commands wait in turn."""
    end_s = -math.inf
    for earlier in attempt.steps if "hot_key" in attempt.parameters else []:
        if earlier is step:
            break
        if earlier.code == "LOCK_TIMEOUT":
            end_s = max(end_s, earlier.sent_s) + PLAIN_LOCK_TIMEOUT_MS / 1000
    return max(end_s, step.sent_s)


def list_written_keys(step: Step) -> list[str]:
    """Returns the keys of `step` if it is a plain SET, DEL or MSET."""
    if step.name == "MSET":
        return step.command[1::2]
    return step.command[1:2] if step.name in ("SET", "DEL") else []


def is_blocked_by(attempt: Attempt, step: Step, holder: Step) -> bool:
    """Returns whether the locks of `holder` can have outlasted the plain write `step`'s wait."""
    holder_keys = list_written_keys(holder) or holder.command
    if not any(key in holder_keys for key in list_written_keys(step)):
        return False
    start_s = max(holder.sent_s, step.sent_s)
    # A command without a reply has no receive time, and ended with its connection.
    release_s = min(holder.received_s, holder.sent_s + REPLY_TIMEOUT_S)
    if holder.code in UNKNOWN_CODES:
        release_s += DEFAULT_LOCK_TIMEOUT_MS / 1000
    if holder.name != "TXN.EXEC":
        if holder in attempt.steps:
            start_s = max(start_s, holder.received_s)
        # In a pipeline, `step` starts after the replies to all earlier commands.
        for earlier_step in attempt.steps[: attempt.steps.index(step)]:
            start_s = max(start_s, earlier_step.received_s)
    overlap_s = min(release_s, step.received_s) - start_s
    return overlap_s * 1000 >= PLAIN_LOCK_TIMEOUT_MS - TIMER_RESOLUTION_MS


def list_lock_steps(attempt: Attempt, key: str, mode: str) -> list[Step]:
    """Returns the steps during which `attempt` can have requested `key` in `mode`."""
    steps = []
    for step in attempt.steps:
        if key not in step.command[1:]:
            continue
        if step.name == "TXN.GET":
            modes = ["SHARED"]
        else:
            is_add = step.command[step.command.index(key) - 1] in ("ADD", "ADDMIN")
            modes = ["ADD", "EXCLUSIVE"] if is_add else ["EXCLUSIVE"]
        if mode in modes:
            steps.append(step)
    return steps


def is_true_cycle(victim: Attempt, failure: Step, attempts_by_label: dict[str, Attempt]) -> bool:
    """Returns whether all reported holds and waits can have existed at one instant."""
    members = list(MEMBER_PATTERN.finditer(failure.error))
    labels = [member["label"] for member in members]
    if len(labels) < 2 or labels[0] != victim.label or not set(labels) <= attempts_by_label.keys():
        return False
    earliest_s, latest_s = failure.sent_s, failure.received_s
    for member, holder_label in zip(members, labels[1:] + labels[:1], strict=True):
        key, mode, held_mode = member["key"], member["mode"], member["held_mode"]
        waits = list_lock_steps(attempts_by_label[member["label"]], key, mode)
        holds = list_lock_steps(attempts_by_label[holder_label], key, held_mode)
        is_compatible = mode == held_mode != "EXCLUSIVE"
        if not waits or not holds or is_compatible or member["label"] == holder_label:
            return False
        wait = waits[0]
        earliest_s = max(earliest_s, wait.sent_s, holds[0].sent_s)
        latest_s = min(latest_s, math.inf if wait.code in UNKNOWN_CODES else wait.received_s)
    return earliest_s <= latest_s
