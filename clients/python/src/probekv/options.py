"""The settings of one call."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime

from .operations import Data, encode_data, encode_milliseconds


@dataclass(frozen=True, kw_only=True)
class TransactionOptions:
    # Names the kind of transaction in deadlock cycles, reports and load control.
    label: str = ""
    # Identifies the call in the slow log.
    trace_id: str = ""
    # The deadline of the whole call, with every lock wait and retry.
    timeout_seconds: float | None = None
    # No retry starts later. The default is timeout_seconds, or else 30.
    retry_timeout_seconds: float | None = None
    max_attempts: int | None = None
    # Identifies an idempotent request, in up to 256 bytes.
    digest: Data | None = None
    # The idempotency record lives at least until then, and no copy of the request applies later.
    record_expiry: datetime | None = None
    # execute does not take the remaining options.
    lock_timeout_seconds: float | None = None
    # Keys that the transaction's first round trip locks exclusively and reads.
    initial_locks: Sequence[Data] = ()
    read_only: bool = False
    # The name of a snapshot to read. It implies read_only.
    snapshot: str | None = None

    def __post_init__(self) -> None:
        if self.record_expiry is not None and self.record_expiry.utcoffset() is None:
            raise ValueError(f"record_expiry {self.record_expiry} has no time zone")
        for name in ("timeout_seconds", "lock_timeout_seconds", "max_attempts"):
            if (value := getattr(self, name)) is not None and not value > 0:
                raise ValueError(f"{name} {value} is not positive")


DEFAULT_OPTIONS = TransactionOptions()


def encode_request_options(options: TransactionOptions) -> list[bytes]:
    """Returns the arguments that TXN.EXEC and TXN.BEGIN have in common, without TIMEOUT."""
    arguments: list[bytes] = []
    if options.label:
        arguments += (b"LABEL", encode_data(options.label))
    if options.trace_id:
        arguments += (b"TRACE", encode_data(options.trace_id))
    if options.digest is not None:
        arguments += (b"DIGEST", encode_data(options.digest))
    if options.record_expiry is not None:
        arguments += (b"PXAT", encode_milliseconds(options.record_expiry.timestamp()))
    return arguments


def encode_interactive_options(options: TransactionOptions) -> list[bytes]:
    """Returns the arguments that only TXN.BEGIN takes, without its first read."""
    arguments: list[bytes] = []
    if options.lock_timeout_seconds is not None:
        arguments += (b"LOCKTIMEOUT", encode_milliseconds(options.lock_timeout_seconds))
    if options.read_only or options.snapshot is not None:
        arguments.append(b"READONLY")
    if options.snapshot is not None:
        arguments += (b"SNAPSHOT", encode_data(options.snapshot))
    return arguments
