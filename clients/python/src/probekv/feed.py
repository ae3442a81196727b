"""The change feed."""

import base64
import json
import os
from dataclasses import dataclass
from typing import Any, Literal

from .call import Call
from .operations import decode_text, encode_data, encode_milliseconds
from .options import DEFAULT_OPTIONS
from .routing import Router

MAX_POLL_SECONDS = 30


@dataclass(frozen=True)
class FeedWrite:
    op: Literal["put", "delete", "add"]
    key_bytes: bytes
    value_bytes: bytes | None
    delta: int | None
    ttl_ms: int | None
    is_idempotency_record: bool

    @property
    def key(self) -> str:
        return self.key_bytes.decode()

    @property
    def value(self) -> str | None:
        return decode_text(self.value_bytes)


@dataclass(frozen=True)
class FeedCommit:
    id: str
    # Microseconds of the cluster's time.
    timestamp: int
    writes: list[FeedWrite]


@dataclass(frozen=True)
class FeedBatch:
    """Save cursor together with the output of commits, also if there are none."""

    cursor: str
    commits: list[FeedCommit]


def _parse_bytes(fields: dict[str, Any], name: str) -> bytes | None:
    if name in fields:
        return encode_data(fields[name])
    return base64.b64decode(fields[f"{name}_base64"]) if f"{name}_base64" in fields else None


def _parse_commit(line: bytes) -> FeedCommit:
    commit = json.loads(line)
    writes = [
        FeedWrite(
            fields["op"],
            _parse_bytes(fields, "key") or b"",
            _parse_bytes(fields, "value"),
            fields.get("delta"),
            fields.get("ttl_ms"),
            fields.get("idempotency_record", False),
        )
        for fields in commit["writes"]
    ]
    return FeedCommit(commit["id"], commit["timestamp"], writes)


class Subscription:
    """Delivers each commit after its cursor once, through failovers. It is not thread-safe, and needs no closing."""

    def __init__(self, router: Router, cursor: str | None, arguments: list[bytes]) -> None:
        self._router = router
        self._arguments = arguments
        # A server reads ahead for its consumers, so all polls go to the leader of one arbitrary key.
        self._routing_key = os.urandom(8)
        # A blocking read from "$" would skip commits if it were retried.
        self.cursor = self._read_batch("$", []).cursor if cursor is None or cursor == "$" else cursor

    def poll(self, timeout_seconds: float = 1) -> FeedBatch:
        """Waits up to timeout_seconds for a commit. After an error, the cursor is unchanged."""
        if not 0 < timeout_seconds <= MAX_POLL_SECONDS:
            raise ValueError(f"timeout_seconds {timeout_seconds} is not above 0 and at most {MAX_POLL_SECONDS}")
        batch = self._read_batch(self.cursor, [b"BLOCK", encode_milliseconds(timeout_seconds)])
        self.cursor = batch.cursor
        return batch

    def _read_batch(self, cursor: str, block: list[bytes]) -> FeedBatch:
        command = [b"FEED.READ", encode_data(cursor), *self._arguments, *block]
        next_cursor, lines = Call(self._router, DEFAULT_OPTIONS).run_command(self._routing_key, lambda: command)
        return FeedBatch(next_cursor.decode(), [_parse_commit(line) for line in lines])
