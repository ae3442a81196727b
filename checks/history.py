"""The history: every command that clients sent and every reply, as gzipped JSON lines."""

import gzip
import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# The recorder's own error code for a command that got no reply.
DISCONNECTED = "DISCONNECTED"
UNKNOWN_CODES = (DISCONNECTED, "OUTCOME_UNKNOWN")
OTHER_COPY_PREFIX = (
    "OUTCOME_UNKNOWN another copy of the request may have committed or may yet commit; "
    "this one failed with "
)


@dataclass(slots=True)
class Step:
    """One command and its reply. Times are monotonic seconds since the recording started."""

    command: list[str]
    sent_s: float
    received_s: float = math.inf
    reply: Any = None
    error: str = DISCONNECTED

    @property
    def name(self) -> str:
        return self.command[0]

    @property
    def code(self) -> str:
        """The error code of this copy of the command, whatever its other copies did."""
        prefix = OTHER_COPY_PREFIX if self.name == "TXN.EXEC" else ""
        return self.error.removeprefix(prefix).partition(" ")[0]

    @property
    def is_owner_unreachable(self) -> bool:
        """Whether the command failed because its server could not reach the owner of its token."""
        return "which owns the token" in self.error

    def list_reads(self) -> list[tuple[str, str | None]]:
        """Returns the keys and values that the command read, if it succeeded."""
        if self.error:
            return []
        if self.name == "TXN.SCAN":
            return list(zip(self.reply[1][::2], self.reply[1][1::2], strict=True))
        if self.name == "GET":
            return [(self.command[1], self.reply)]
        if self.name in ("MGET", "TXN.GET", "TXN.GETFORUPDATE"):
            keys = self.command[1:] if self.name == "MGET" else self.command[2:]
            return list(zip(keys, self.reply, strict=True))
        return []


@dataclass(slots=True)
class Attempt:
    """One transaction attempt or one plain command. `label` is unique in the history."""

    kind: str
    label: str
    server: str
    parameters: dict[str, Any]
    steps: list[Step] = field(default_factory=list)

    @property
    def failed_step(self) -> Step | None:
        return next((step for step in self.steps if step.error), None)

    @property
    def code(self) -> str:
        """The first error code, or the empty string."""
        step = self.failed_step
        return step.code if step else ""

    @property
    def started_s(self) -> float:
        return self.steps[0].sent_s

    @property
    def ended_s(self) -> float:
        return self.steps[-1].received_s

    @property
    def is_acknowledged(self) -> bool:
        return self.steps[-1].name == "TXN.COMMIT" and not self.steps[-1].error

    @property
    def may_have_committed(self) -> bool:
        step = self.failed_step
        if step and step.name != "TXN.COMMIT" and step.is_owner_unreachable:
            # The server's rollback precedes a later commit on the same connection.
            return False
        return self.steps[-1].name == "TXN.COMMIT" and self.code in ("", *UNKNOWN_CODES)


def encode_attempt(attempt: Attempt) -> str:
    steps = [[s.command, s.sent_s, s.received_s, s.reply, s.error] for s in attempt.steps]
    return json.dumps([attempt.kind, attempt.label, attempt.server, attempt.parameters, steps])


def read_history(path: Path) -> list[Attempt]:
    with gzip.open(path, "rt") as lines:
        return [
            Attempt(kind, label, server, parameters, [Step(*step) for step in steps])
            for kind, label, server, parameters, steps in map(json.loads, lines)
        ]


def group_attempts(history: list[Attempt], parameter: str) -> dict[Any, list[Attempt]]:
    """Groups the attempts that have `parameter` by its value."""
    groups: dict[Any, list[Attempt]] = {}
    for attempt in history:
        if parameter in attempt.parameters:
            groups.setdefault(attempt.parameters[parameter], []).append(attempt)
    return groups
