"""The error of a call, and the only code that interprets the text of an error reply."""

import re
from dataclasses import dataclass, field
from enum import StrEnum


class ErrorCode(StrEnum):
    DEADLOCK = "DEADLOCK"
    LOCK_TIMEOUT = "LOCK_TIMEOUT"
    ABORTED = "ABORTED"
    UNAVAILABLE = "UNAVAILABLE"
    OVERLOADED = "OVERLOADED"
    TXN_TIMEOUT = "TXN_TIMEOUT"
    CONDITION_FAILED = "CONDITION_FAILED"
    IDEMPOTENCY_MISMATCH = "IDEMPOTENCY_MISMATCH"
    KILLED = "KILLED"
    ERR = "ERR"
    DUPLICATE = "DUPLICATE"
    OUTCOME_UNKNOWN = "OUTCOME_UNKNOWN"


CONTENTION_CODES = frozenset({ErrorCode.DEADLOCK, ErrorCode.LOCK_TIMEOUT, ErrorCode.ABORTED})
RETRYABLE_CODES = CONTENTION_CODES | {ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED}

_RETRY_TOKEN = re.compile(r"; begin again with RETRY (\w+)$")
_OWN_CODE = re.compile(r"another copy of the request [a-z ]+; this one failed with ([A-Z_]+) ")
_RETRY_DELAY = re.compile(r"; retry after (\d{1,9}) ms$")
_OPERATION_INDEX = re.compile(r"[A-Z]+ .* (?:failed.*|is false) \(operation (\d+)\)")
_PERMANENT_CAUSE = re.compile("refuses writes: |is too old for the TTL|cannot be determined")


@dataclass(eq=False)
class ProbeKvError(Exception):
    """A failed call. Only the code OUTCOME_UNKNOWN means that it may have committed."""

    code: ErrorCode
    detail: str
    # The failure of this call alone, if another copy of the idempotent request may commit.
    own_code: ErrorCode | None = None
    # The index of the operation that caused CONDITION_FAILED, if the server names one.
    operation_index: int | None = None
    retry_after_seconds: float = 0
    # Whether a retry would be refused too: the record has expired, or the cluster accepts no writes.
    is_permanent: bool = False
    retry_token: bytes | None = field(default=None, repr=False)
    # Whether this client has ended the call. That says nothing about other copies of the request.
    is_local: bool = field(default=False, repr=False)
    # Whether the server that replied is stopping or was removed, and so refuses every new transaction.
    is_shutdown: bool = field(default=False, repr=False)

    def __post_init__(self) -> None:
        super().__init__(self.code, self.detail)

    def __str__(self) -> str:
        return f"{self.code} {self.detail}"

    def get_own_code(self) -> ErrorCode:
        return self.own_code or self.code


def parse_error(reply: str) -> ProbeKvError:
    """Converts an error reply. Its detail may quote keys, so each pattern applies only to the codes that have it."""
    name, _, detail = reply.partition(" ")
    if name not in ErrorCode.__members__:
        return ProbeKvError(ErrorCode.ERR, reply)
    code = ErrorCode(name)
    token = _RETRY_TOKEN.search(detail) if code in RETRYABLE_CODES else None
    # A token is secret, so the message omits it.
    error = ProbeKvError(code, detail[: token.start()] if token else detail)
    error.retry_token = token[1].encode() if token else None
    if code == ErrorCode.OUTCOME_UNKNOWN and (match := _OWN_CODE.match(detail)):
        error.own_code = ErrorCode.__members__.get(match[1])
    own_code = error.get_own_code()
    if own_code == ErrorCode.CONDITION_FAILED and (match := _OPERATION_INDEX.fullmatch(detail)):
        error.operation_index = int(match[1])
    elif own_code == ErrorCode.OVERLOADED and (match := _RETRY_DELAY.search(error.detail)):
        error.retry_after_seconds = int(match[1]) / 1000
    elif own_code in (ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN):
        error.is_permanent = bool(_PERMANENT_CAUSE.search(detail))
        error.is_shutdown = error.detail.endswith(" is shutting down")
    return error


def exclude_commit(error: ProbeKvError) -> ProbeKvError:
    """Returns the error of a command that cannot have written anything."""
    if error.code != ErrorCode.OUTCOME_UNKNOWN:
        return error
    return ProbeKvError(ErrorCode.UNAVAILABLE, error.detail, is_permanent=error.is_permanent)
