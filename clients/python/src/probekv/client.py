"""The entry point."""

import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Generic, Literal, Self, TypeVar, overload

from .call import Call
from .connection import Credentials, Server
from .errors import ErrorCode, ProbeKvError
from .feed import Subscription
from .operations import Data, Operations, decode_integer, decode_text, encode_data, encode_integer, encode_keys
from .options import DEFAULT_OPTIONS, TransactionOptions, encode_interactive_options, encode_request_options
from .routing import Router
from .scan import DEFAULT_PAGE_SIZE, FIRST_CURSOR, NO_BOUNDS, ScanBounds, ScanPage
from .transaction import Attempt, Transaction

T = TypeVar("T")


@dataclass(frozen=True)
class Outcome(Generic[T]):
    """A committed transaction. If an earlier call or attempt committed it, is_repeat is set and value is None."""

    is_repeat: bool
    value: T | None


class Client:
    """Thread-safe; share one per process. It connects at its first call."""

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        credentials: Credentials | None = None,
        failover_timeout_seconds: float = 1,
        routes_to_leaders: bool = True,
    ) -> None:
        """addresses are HOST:PORT of RESP ports. Without routes_to_leaders, it connects to no others."""
        if not failover_timeout_seconds > 0:
            raise ValueError(f"failover_timeout_seconds {failover_timeout_seconds} is not positive")
        if credentials:
            # Reports an unreadable file now.
            credentials.create_context()
        self._router = Router(
            addresses.split(",") if isinstance(addresses, str) else addresses,
            lambda host, port: Server(host, port, credentials, failover_timeout_seconds),
            routes_to_leaders,
            failover_timeout_seconds,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls that are running finish their current attempt."""
        self._router.close()

    @overload
    def execute(self, key: Data, operations: Operations, options: TransactionOptions = ...) -> None: ...

    @overload
    def execute(self, key: Data, operations: Operations, options: TransactionOptions = ..., *, result: str) -> str: ...

    @overload
    def execute(
        self, key: Data, operations: Operations, options: TransactionOptions = ..., *, result: bytes
    ) -> bytes: ...

    def execute(
        self,
        key: Data,
        operations: Operations,
        options: TransactionOptions = DEFAULT_OPTIONS,
        *,
        result: Data | None = None,
    ) -> Data | None:
        """Commits operations in one request, at most once for the idempotency key.

        With result, it returns the result of the copy that committed, in the same type, or OK if that had none.
        """
        if encode_interactive_options(options) or options.initial_locks:
            raise ValueError("execute takes none of lock_timeout_seconds, initial_locks, read_only and snapshot")
        encoded_key = encode_data(key)
        header = [b"TXN.EXEC", encoded_key, *encode_request_options(options)]
        if result is not None:
            header += (b"RESULT", encode_data(result))
        arguments = list(operations.arguments)
        call = Call(self._router, options, is_idempotent=True)
        reply: bytes = call.run_command(
            encoded_key, lambda: header + call.retries.encode_timeout() + arguments, writes=True
        )
        if result is None:
            return None
        return reply.decode() if isinstance(result, str) else reply

    def run_transaction(self, function: Callable[[Transaction], T], options: TransactionOptions = DEFAULT_OPTIONS) -> T:
        """Runs function, commits, and retries retryable errors. function must have no effect outside the store."""
        call = Call(self._router, options)
        while True:
            attempt = Attempt(call, None)
            try:
                return self._run_attempt(attempt, function, options, begins_first=False)
            except ProbeKvError as error:
                if error is not attempt.failure:
                    raise
                call.wait_or_raise(error)

    def run_idempotent(
        self, key: Data, function: Callable[[Transaction], T], options: TransactionOptions = DEFAULT_OPTIONS
    ) -> Outcome[T]:
        """Like run_transaction, but commits at most once for the idempotency key, and retries OUTCOME_UNKNOWN."""
        call = Call(self._router, options, is_idempotent=True)
        while True:
            attempt = Attempt(call, encode_data(key))
            try:
                return Outcome(False, self._run_attempt(attempt, function, options, begins_first=True))
            except ProbeKvError as error:
                if error is not attempt.failure:
                    raise
                if error.code == ErrorCode.DUPLICATE:
                    return Outcome(True, None)
                call.wait_or_raise(error)

    def get(self, key: Data) -> str | None:
        return decode_text(self.get_bytes(key))

    def get_int(self, key: Data) -> int:
        return decode_integer(self.get_bytes(key))

    def get_bytes(self, key: Data) -> bytes | None:
        return self.get_all_bytes([key])[0]

    def get_all(self, keys: Sequence[Data]) -> list[str | None]:
        return [decode_text(value) for value in self.get_all_bytes(keys)]

    def get_all_bytes(self, keys: Sequence[Data]) -> list[bytes | None]:
        """Reads the latest committed values from one snapshot, without locks."""
        command = [b"MGET", *encode_keys(keys)]
        return list(Call(self._router, DEFAULT_OPTIONS).run_command(command[1], lambda: command)) if keys else []

    def get_outcome(self, key: Data) -> Literal["COMMITTED", "DECLINED"] | None:
        """Reads an idempotency record. None is not final, because a call may yet commit."""
        command = [b"TXN.OUTCOME", encode_data(key)]
        reply = Call(self._router, DEFAULT_OPTIONS).run_command(command[1], lambda: command)
        return None if reply is None else "COMMITTED" if reply == b"COMMITTED" else "DECLINED"

    def scan_snapshot(
        self,
        name: str,
        prefix: Data,
        cursor: str = FIRST_CURSOR,
        bounds: ScanBounds = NO_BOUNDS,
        *,
        page_size: int = DEFAULT_PAGE_SIZE,
    ) -> ScanPage:
        """Reads one page of a named snapshot. Any process can continue from its next_cursor."""
        return self.run_transaction(
            lambda transaction: transaction.scan_page(prefix, cursor, bounds, page_size=page_size),
            TransactionOptions(snapshot=name),
        )

    def subscribe(
        self,
        cursor: str | None = None,
        *,
        prefixes: Sequence[Data] = (),
        partition: tuple[int, int] | None = None,
        max_commit_count: int = 1000,
    ) -> Subscription:
        """Reads the change feed after cursor, or from now. partition is an index and the number of partitions."""
        arguments = [b"COUNT", encode_integer(max_commit_count)]
        for prefix in encode_keys(prefixes):
            arguments += (b"PREFIX", prefix)
        if partition:
            arguments += (b"PARTITION", *map(encode_integer, partition))
        return Subscription(self._router, cursor, arguments)

    @staticmethod
    def _run_attempt(
        attempt: Attempt, function: Callable[[Transaction], T], options: TransactionOptions, *, begins_first: bool
    ) -> T:
        try:
            keys = encode_keys(options.initial_locks)
            values = attempt.read_values(keys, is_exclusive=True) if keys or begins_first else []
            transaction = Transaction(attempt, dict(zip(keys, values, strict=True)))
            try:
                value = function(transaction)
                if inspect.isawaitable(value) or inspect.isgenerator(value) or inspect.isasyncgen(value):
                    raise TypeError(f"function returned a {type(value).__name__}, which would run after the commit")
            except Exception as error:
                if error is attempt.interruption:
                    raise
                # The exception may be the result of a stale read, or of a failure that function has caught.
                attempt.validate_reads()
                if attempt.failure:
                    raise attempt.failure from None
                raise
            arguments = transaction.arguments
            attempt.end_transaction(b"TXN.COMMIT", arguments, b"".join(arguments[1:2]), writes=bool(arguments))
            return value
        finally:
            attempt.close()
