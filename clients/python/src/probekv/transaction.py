"""One attempt of an interactive transaction."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any, NoReturn, Self

from .call import Call
from .connection import Connection, Server
from .errors import ErrorCode, ProbeKvError, exclude_commit
from .operations import Data, Operations, decode_integer, decode_text, encode_data, encode_integer, encode_keys
from .options import encode_interactive_options, encode_request_options
from .scan import DEFAULT_PAGE_SIZE, FIRST_CURSOR, NO_BOUNDS, ScanBounds, ScanEntry, ScanPage

MAX_REASON_BYTES = 128


class Attempt:
    """Owns a token and its connection. It begins with its first command, at the leader of that command's key."""

    def __init__(self, call: Call, idempotency_key: bytes | None) -> None:
        self._call = call
        self._idempotency_key = idempotency_key
        self._lease: tuple[Server, Connection] | None = None
        self._token: bytes | None = None
        self._has_ended = False
        # It stays set if the transaction's function catches it.
        self.failure: ProbeKvError | None = None
        # An exception from outside the client, such as a signal handler's, that has ended a command.
        self.interruption: BaseException | None = None

    def check_open(self) -> None:
        if self.failure:
            raise self.failure
        if self._has_ended:
            raise ProbeKvError(ErrorCode.ERR, "the transaction has ended")

    def read_values(self, keys: Sequence[bytes], is_exclusive: bool) -> list[bytes | None]:
        """Without keys, it only begins the transaction."""
        name = b"GETFORUPDATE" if is_exclusive else b"GET"
        if self._token is None:
            return self._begin_transaction(keys[0] if keys else b"", [name, *keys] if keys else [])
        return list(self.send_step(b"TXN." + name, keys, keys[0]))

    def send_step(self, name: bytes, arguments: Sequence[bytes], key: bytes, *, writes: bool = False) -> Any:
        if self._token is None:
            self._begin_transaction(key, [])
        token = self._token
        assert token is not None
        return self._send_command(name, lambda: [token, *arguments], key, writes)

    def end_transaction(self, name: bytes, arguments: Sequence[bytes], key: bytes, *, writes: bool) -> None:
        self.send_step(name, arguments, key, writes=writes or self._idempotency_key is not None)
        self._has_ended = True

    def validate_reads(self) -> None:
        """Sets failure if a read may be stale. Under an idempotency key, TXN.DECLINE would store a decline instead."""
        if self._token is not None and self._idempotency_key is None:
            with suppress(ProbeKvError):
                self.end_transaction(b"TXN.DECLINE", [], b"", writes=False)

    def close(self) -> None:
        if self._lease:
            server, connection = self._lease
            if not self._has_ended:
                # The server rolls back the transactions of a closed connection.
                connection.disconnect()
            server.release_connection(connection)
        self._lease, self._has_ended = None, True

    def _begin_transaction(self, key: bytes, first_read: Sequence[bytes]) -> list[bytes | None]:
        options, retries = self._call.options, self._call.retries
        arguments = [*encode_request_options(options), *encode_interactive_options(options)]
        if self._idempotency_key is not None:
            key = self._idempotency_key
            arguments += (b"IDEMPOTENCY", key)
        if retries.retry_token:
            arguments += (b"RETRY", retries.retry_token)
        self._token, *values = self._send_command(
            b"TXN.BEGIN", lambda: [*arguments, *retries.encode_timeout(), *first_read], key, False
        )
        retries.retry_token = retries.retry_token or self._token
        return list(values)

    def _send_command(self, name: bytes, create_arguments: Callable[[], list[bytes]], key: bytes, writes: bool) -> Any:
        self.check_open()
        try:
            self._lease = self._lease or self._call.acquire_connection(key)
            return self._call.send_command(*self._lease, [name, *create_arguments()])
        except ProbeKvError as error:
            # Every other error proves that the server has ended the transaction.
            self._has_ended = error.code != ErrorCode.OUTCOME_UNKNOWN and not error.is_local
            self.failure = error if writes else exclude_commit(error)
            raise self.failure from None
        except BaseException as error:
            self.interruption = error
            self.failure = ProbeKvError(ErrorCode.ERR, f"{name.decode()} was interrupted", is_local=True)
            raise


class Transaction(Operations):
    """The argument of a transaction's function. It reads its own writes, and sends them with the commit.

    It is not thread-safe.
    """

    def __init__(self, attempt: Attempt, initial_values: dict[bytes, bytes | None]) -> None:
        super().__init__()
        self._attempt = attempt
        self._initial_values = initial_values
        # For each key, its values and its deltas since the last of them. None is a delete.
        self._writes: dict[bytes, list[bytes | int | None]] = {}

    def get(self, key: Data, *, for_update: bool = False) -> str | None:
        return decode_text(self.get_bytes(key, for_update=for_update))

    def get_int(self, key: Data, *, for_update: bool = False) -> int:
        return decode_integer(self.get_bytes(key, for_update=for_update))

    def get_bytes(self, key: Data, *, for_update: bool = False) -> bytes | None:
        return self.get_all_bytes([key], for_update=for_update)[0]

    def get_all(self, keys: Sequence[Data], *, for_update: bool = False) -> list[str | None]:
        return [decode_text(value) for value in self.get_all_bytes(keys, for_update=for_update)]

    def get_all_bytes(self, keys: Sequence[Data], *, for_update: bool = False) -> list[bytes | None]:
        """Takes shared locks, exclusive ones with for_update, and none in a read-only transaction."""
        self._attempt.check_open()
        encoded_keys = encode_keys(keys)
        if all(key in self._initial_values for key in encoded_keys):
            values = [self._initial_values[key] for key in encoded_keys]
        else:
            values = self._attempt.read_values(encoded_keys, for_update)
        return [self._apply_writes(key, value) for key, value in zip(encoded_keys, values, strict=True)]

    def scan(
        self, prefix: Data, bounds: ScanBounds = NO_BOUNDS, *, page_size: int = DEFAULT_PAGE_SIZE
    ) -> Iterator[ScanEntry]:
        """Needs a read-only transaction. A prefix with a hash tag is scanned in byte order."""
        cursor: str | None = FIRST_CURSOR
        while cursor is not None:
            page = self.scan_page(prefix, cursor, bounds, page_size=page_size)
            yield from page.entries
            cursor = page.next_cursor

    def scan_page(
        self,
        prefix: Data,
        cursor: str = FIRST_CURSOR,
        bounds: ScanBounds = NO_BOUNDS,
        *,
        page_size: int = DEFAULT_PAGE_SIZE,
    ) -> ScanPage:
        key = encode_data(prefix)
        arguments = [key, encode_data(cursor), b"COUNT", encode_integer(page_size), *bounds.encode_arguments()]
        next_cursor, items = self._attempt.send_step(b"TXN.SCAN", arguments, key)
        entries = list(map(ScanEntry, items[::2], items[1::2]))
        return ScanPage(entries, None if next_cursor.decode() == FIRST_CURSOR else next_cursor.decode())

    def decline(self, reason: str) -> NoReturn:
        """Validates the reads, writes nothing and raises CONDITION_FAILED. An idempotency record keeps the decline."""
        stored_reason = encode_data(reason)[:MAX_REASON_BYTES].decode(errors="ignore")
        self._attempt.end_transaction(b"TXN.DECLINE", [stored_reason.encode()], b"", writes=False)
        self._attempt.failure = ProbeKvError(ErrorCode.CONDITION_FAILED, reason)
        raise self._attempt.failure

    def _append_operation(self, name: bytes, key: Data, *operands: bytes) -> Self:
        self._attempt.check_open()
        if name.startswith(b"ADD"):
            self._writes.setdefault(encode_data(key), []).append(int(operands[0]))
        elif not name.startswith(b"IF"):
            self._writes[encode_data(key)] = [operands[-1] if operands else None]
        return super()._append_operation(name, key, *operands)

    def _apply_writes(self, key: bytes, value: bytes | None) -> bytes | None:
        for write in self._writes.get(key, ()):
            value = encode_integer(decode_integer(value) + write) if isinstance(write, int) else write
        return value
