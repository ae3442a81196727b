"""The deadline and the retries of one call. The rules are those of the Java client's blocking calls."""

import math
import random
import time

from .errors import CONTENTION_CODES, RETRYABLE_CODES, ErrorCode, ProbeKvError
from .operations import encode_milliseconds
from .options import TransactionOptions

DEFAULT_RETRY_TIMEOUT_SECONDS = 30.0
# The server replies up to 250 ms after a deadline, with the true outcome if it has one.
DEADLINE_MARGIN_SECONDS = 0.5
# Exceeds the server's default limits of a lock wait, a TXN.EXEC and a scan page.
MAX_REPLY_WAIT_SECONDS = 60.0


class RetryPolicy:
    def __init__(self, options: TransactionOptions, is_idempotent: bool) -> None:
        self._options = options
        self._is_idempotent = is_idempotent
        self._start_time = time.monotonic()
        self._deadline = self._start_time + (options.timeout_seconds or math.inf)
        retry_timeout = options.retry_timeout_seconds
        if retry_timeout is None:
            retry_timeout = options.timeout_seconds or DEFAULT_RETRY_TIMEOUT_SECONDS
        self._retry_deadline = min(self._deadline, self._start_time + retry_timeout)
        self._contention_count = 0
        self._refusal_count = 0
        self._has_unknown_attempt = False
        # The token of the first attempt that had one, whose age the later ones inherit.
        self.retry_token: bytes | None = None

    def require_time(self, command_name: bytes) -> None:
        """Call it once the command's connection is ready."""
        if time.monotonic() >= self._deadline:
            detail = f"the deadline passed before {command_name.decode()} was sent"
            raise ProbeKvError(ErrorCode.TXN_TIMEOUT, detail, is_local=True)

    def encode_timeout(self) -> list[bytes]:
        if self._deadline == math.inf:
            return []
        return [b"TIMEOUT", encode_milliseconds(max(0.001, self._deadline - time.monotonic()))]

    def get_reply_timeout(self) -> float:
        if self._deadline == math.inf:
            return MAX_REPLY_WAIT_SECONDS + (self._options.lock_timeout_seconds or 0)
        return max(0, self._deadline - time.monotonic()) + DEADLINE_MARGIN_SECONDS

    def wait_or_raise(self, error: ProbeKvError) -> None:
        """Returns when the next attempt may start after error, or raises the error of the whole call."""
        own_code = error.get_own_code()
        self._has_unknown_attempt |= own_code == ErrorCode.OUTCOME_UNKNOWN
        self.retry_token = self.retry_token or error.retry_token
        remaining_seconds = self._retry_deadline - time.monotonic()
        if self._is_retryable(error) and remaining_seconds > error.retry_after_seconds:
            time.sleep(min(error.retry_after_seconds + self._draw_backoff(own_code), remaining_seconds))
            if time.monotonic() < self._deadline:
                return
        raise self._create_final_error(error) from None

    def _is_retryable(self, error: ProbeKvError) -> bool:
        attempt_count = self._contention_count + self._refusal_count + 1
        if error.is_permanent or attempt_count >= (self._options.max_attempts or math.inf):
            return False
        if error.code == ErrorCode.OUTCOME_UNKNOWN:
            return self._is_idempotent and error.own_code != ErrorCode.KILLED
        return error.code in RETRYABLE_CODES

    def _draw_backoff(self, own_code: ErrorCode) -> float:
        if own_code in CONTENTION_CODES:
            limit = min(0.005, 0.0002 * (1 << min(self._contention_count, 20)))
            self._contention_count += 1
        else:
            max_seconds = max(0.25, (time.monotonic() - self._start_time) / 8)
            limit = min(max_seconds, 0.02 * (1 << min(self._refusal_count, 20)))
            self._refusal_count += 1
        return random.uniform(limit / 2, limit)

    def _create_final_error(self, error: ProbeKvError) -> ProbeKvError:
        """Any code but OUTCOME_UNKNOWN must be true of every attempt, and of every copy of an idempotent call."""
        if error.code in (ErrorCode.CONDITION_FAILED, ErrorCode.IDEMPOTENCY_MISMATCH):
            return error
        own_code = error.get_own_code()
        if self._has_unknown_attempt:
            own_code = ErrorCode.OUTCOME_UNKNOWN
        elif own_code in RETRYABLE_CODES and time.monotonic() >= self._deadline:
            own_code = ErrorCode.TXN_TIMEOUT
        is_invalid_request = own_code == ErrorCode.ERR and not error.is_local
        code = ErrorCode.OUTCOME_UNKNOWN if self._is_idempotent and not is_invalid_request else own_code
        detail = error.detail if code == error.code else f"the last attempt failed with {error}"
        return ProbeKvError(
            code, detail, own_code, retry_after_seconds=error.retry_after_seconds, is_permanent=error.is_permanent
        )
