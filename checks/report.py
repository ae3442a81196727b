"""Counts, for each rule, the cases checked and the violations."""

from collections import Counter, defaultdict
from enum import Enum

MAX_PRINTED_VIOLATIONS = 5


class Rule(Enum):
    DURABLE = "an acknowledged commit is in the final state"
    ABORTED = "an aborted attempt is not in the final state"
    ATOMIC = "a snapshot's balances equal its payment records and respect the floor"
    ORDERED = "snapshots are totally ordered and contain only committed records"
    CURRENT = "a snapshot has every commit acknowledged before it began"
    EXACTLY_ONCE = "a resent payment commits at most once"
    DUPLICATE = "DUPLICATE follows a commit"
    LATE_REPEAT = "a repeat after an acknowledged commit is neither committed nor declined"
    DECLINE = "a declined debit could have crossed its floor"
    NO_DIRTY_READ = "no read returns an uncommitted value"
    COUNTER = "plain adds to a hot key apply once, in pipeline and real-time order"
    REGISTER = "a plain read of hot keys returns the latest plain write, wholly"
    STRIPED = "a hot counter's outcomes and values are those of a plain key"
    MIRRORED = "every snapshot and backup finds a hot counter equal to its plain mirror"
    RESEND = "a commit that is sent to several servers applies once at most, as every reply says"
    LATE_COPY = "no copy applies after its PXAT time, and none applies again after its PX"
    FINAL_DECLINE = "a repeat of a declined TXN.COMMIT or of a TXN.DECLINE gets no token"
    MISMATCH = "other operations under a used idempotency key get IDEMPOTENCY_MISMATCH"
    BREAK_TIME = "a ring among reachable servers breaks within 2 s"
    ONE_VICTIM = "a ring has one victim, or at most one if a member fails otherwise"
    TRUE_CYCLE = "the cycle in a DEADLOCK error matches concurrent recorded waits"
    NO_FALSE_DEADLOCK = "no DEADLOCK for ordered locking, chains or waiters outside a ring"
    LOCK_TIMEOUT = "LOCK_TIMEOUT comes only after the limit"
    ERROR_CODE = "an error has a documented code and ends the transaction; a rollback gets +OK"
    NOT_EXPIRED = "a key exists until its expiry"
    EXPIRED = "a key is absent after its expiry"
    STAYS_EXPIRED = "an expired key does not reappear"
    RECOVERED = "the final read succeeds"


class Report:
    def __init__(self, rules: type[Enum] = Rule) -> None:
        self.rules = rules
        self.case_counts: Counter[Enum] = Counter()
        self.violations: defaultdict[Enum, list[str]] = defaultdict(list)
        self.notes: list[str] = []

    def add_case(self, rule: Enum, is_satisfied: bool, description: str) -> None:
        self.case_counts[rule] += 1
        if not is_satisfied:
            self.violations[rule].append(description)

    def get_verdict(self) -> str:
        """Returns FAIL after any violation, and INCONCLUSIVE if a rule had no case."""
        if any(self.violations.values()):
            return "FAIL"
        return "PASS" if all(self.case_counts[rule] for rule in self.rules) else "INCONCLUSIVE"

    def format_text(self) -> str:
        lines = [*self.notes, "   cases violations rule"]
        for rule in self.rules:
            violations = self.violations[rule]
            counts = f"{self.case_counts[rule]:8} {len(violations):10}"
            lines.append(f"{counts} {rule.name}: {rule.value}")
            lines += [f"{'':22}{text}" for text in violations[:MAX_PRINTED_VIOLATIONS]]
        return "\n".join([*lines, self.get_verdict()])


def print_reports(title: str, reports: list[Report]) -> int:
    """Returns the exit code, which is 0 only if every report passes."""
    print("\n\n".join(report.format_text() for report in reports))
    is_passed = all(report.get_verdict() == "PASS" for report in reports)
    print(f"\n{title}: {'PASS' if is_passed else 'FAIL'}")
    return 0 if is_passed else 1
