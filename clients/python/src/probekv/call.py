"""The attempts of one call."""

from collections.abc import Callable, Sequence
from typing import Any

from .connection import Connection, Server
from .errors import CONTENTION_CODES, ErrorCode, ProbeKvError, exclude_commit
from .options import TransactionOptions
from .retry import RetryPolicy
from .routing import Router


class Call:
    def __init__(self, router: Router, options: TransactionOptions, *, is_idempotent: bool = False) -> None:
        self.options = options
        self.retries = RetryPolicy(options, is_idempotent)
        self._router = router
        self._server: Server | None = None
        self._failed_server: Server | None = None

    def _choose_server(self, key: bytes) -> Server:
        self._server = self._router.choose_server(key, self._failed_server, self.retries.get_reply_timeout())
        return self._server

    def acquire_connection(self, key: bytes) -> tuple[Server, Connection]:
        server = self._choose_server(key)
        try:
            return server, server.acquire_connection(self.retries.get_reply_timeout())
        except ProbeKvError as error:
            if error.is_local and self._router.has_responsive_server():
                # Another server may have a valid certificate.
                raise ProbeKvError(ErrorCode.UNAVAILABLE, error.detail) from None
            raise

    def send_command(self, server: Server, connection: Connection, command: Sequence[bytes]) -> Any:
        self.retries.require_time(command[0])
        return server.send_command(connection, command, self.retries.get_reply_timeout())

    def wait_or_raise(self, error: ProbeKvError) -> None:
        """A server that answers may still be cut off from its peers, so the attempt after an outage uses another."""
        own_code = error.get_own_code()
        is_outage = own_code not in CONTENTION_CODES and own_code != ErrorCode.OVERLOADED
        self._failed_server = self._server if is_outage else None
        self.retries.wait_or_raise(error)

    def run_command(self, key: bytes, create_command: Callable[[], Sequence[bytes]], *, writes: bool = False) -> Any:
        """Sends a command that is safe to repeat, until it succeeds or the retries end."""
        while True:
            try:
                server, connection = self.acquire_connection(key)
                try:
                    return self.send_command(server, connection, create_command())
                finally:
                    server.release_connection(connection)
            except ProbeKvError as error:
                self.wait_or_raise(error if writes else exclude_commit(error))
