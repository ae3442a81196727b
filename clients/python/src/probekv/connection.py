"""The connections to one server. No other module uses redis-py, whose own retries stay off."""

import os
import selectors
import signal
import socket
import ssl
import time
import traceback
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

import redis

from .errors import ErrorCode, ProbeKvError, parse_error
from .locks import ProcessLock

AVOIDANCE_SECONDS = 5.0
# Neither takes a file descriptor. Windows has no poll.
_SELECTOR_TYPE: type[selectors.BaseSelector] = getattr(selectors, "PollSelector", selectors.SelectSelector)


@dataclass(frozen=True, kw_only=True)
class Credentials:
    """The cluster's authority, and either a user's certificate and key or its name and password."""

    ca_file: str | Path
    certificate_file: str | Path | None = None
    key_file: str | Path | None = None
    user: str | None = None
    password: str | None = field(default=None, repr=False)

    @classmethod
    def from_directory(cls, directory: str | Path) -> Self:
        """Uses the certificate in a user's directory of `probekv certs`."""
        path = Path(directory)
        return cls(ca_file=path / "ca.crt", certificate_file=path / "tls.crt", key_file=path / "tls.key")

    def create_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.load_verify_locations(self.ca_file)
        if self.certificate_file:
            context.load_cert_chain(self.certificate_file, self.key_file)
        return context


class Connection(redis.Connection):
    """Unlike redis.SSLConnection, it trusts only the cluster's authority."""

    def __init__(self, host: str, port: int, credentials: Credentials | None, timeout_seconds: float) -> None:
        user, password = (credentials.user, credentials.password) if credentials else (None, None)
        super().__init__(host, port, socket_timeout=timeout_seconds, username=user, password=password)
        self._credentials = credentials

    def _connect(self) -> socket.socket:
        context = self._credentials.create_context() if self._credentials else None
        plain_socket: socket.socket = super()._connect()
        result = context.wrap_socket(plain_socket, server_hostname=self.host) if context else plain_socket
        self._selector = _SELECTOR_TYPE()
        self._selector.register(result, selectors.EVENT_READ)
        return result

    def set_timeout(self, timeout_seconds: float) -> None:
        """Bounds each later read and write of the open socket."""
        if open_socket := self._get_socket():
            open_socket.settimeout(timeout_seconds)

    def wait_until_readable(self, timeout_seconds: float) -> bool:
        """Unlike can_read, it does not take the TimeoutError of a signal handler for its own timeout."""
        return bool(self._selector.select(timeout_seconds))


def _raise_foreign_cause(error: redis.RedisError) -> None:
    """redis-py converts every OSError, also one that the application's signal handler raises during its I/O."""
    cause = error.__context__
    if isinstance(cause, OSError):
        handlers = {getattr(signal.getsignal(number), "__code__", None) for number in signal.valid_signals()}
        if any(frame.f_code in handlers for frame, _ in traceback.walk_tb(cause.__traceback__)):
            raise cause from None


class Server:
    """Lends each connection to one attempt at a time, so that a lock wait delays no other call."""

    def __init__(self, host: str, port: int, credentials: Credentials | None, failover_timeout_seconds: float) -> None:
        self._host, self._port = host, port
        self._credentials = credentials
        self._failover_timeout = failover_timeout_seconds
        self._idle_connections: deque[Connection] = deque()
        self._probe_lock = ProcessLock()
        self._probe_expiry = 0.0
        self._is_responsive = True
        self._avoidance_expiry = 0.0

    def is_avoided(self) -> bool:
        return time.monotonic() < self._avoidance_expiry

    def acquire_connection(self, timeout_seconds: float) -> Connection:
        with suppress(IndexError):
            # A forked process must not use its parent's sockets.
            while (connection := self._idle_connections.pop()).pid != os.getpid():
                connection.disconnect()
            return connection
        connection = Connection(
            self._host, self._port, self._credentials, min(timeout_seconds, 2 * self._failover_timeout)
        )
        try:
            connection.connect()
        except redis.RedisError as error:
            _raise_foreign_cause(error)
            is_untrusted = isinstance(error.__context__, ssl.SSLCertVerificationError)
            is_refused = is_untrusted or isinstance(error, redis.AuthenticationError | redis.ResponseError)
            failure = self._record_failure(ErrorCode.ERR if is_refused else ErrorCode.UNAVAILABLE, error)
            failure.is_local = is_untrusted
            raise failure from None
        connection.set_timeout(2 * self._failover_timeout)
        return connection

    def release_connection(self, connection: Connection) -> None:
        if connection._get_socket():
            self._idle_connections.append(connection)

    def close_idle_connections(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop().disconnect()

    def call_command(self, command: Sequence[bytes], timeout_seconds: float) -> Any:
        """Sends a command that never waits for a lock."""
        connection = self.acquire_connection(timeout_seconds)
        try:
            return self.send_command(connection, command, timeout_seconds, probes=False)
        finally:
            self.release_connection(connection)

    def send_command(
        self, connection: Connection, command: Sequence[bytes], timeout_seconds: float, *, probes: bool = True
    ) -> Any:
        """Returns the reply. Without one, it closes connection and raises OUTCOME_UNKNOWN."""
        try:
            connection.send_command(*command)
            self._wait_for_reply(connection, time.monotonic() + timeout_seconds, probes)
            return connection.read_response()
        except redis.ResponseError as error:
            # redis-py moves the code ERR from the message to status_code.
            failure = parse_error(f"{error.status_code} {error}" if error.status_code else str(error))
            if failure.is_shutdown:
                # A load balancer chooses another server only for a new connection.
                connection.disconnect()
                self._start_avoidance()
            raise failure from None
        except redis.AuthenticationError as error:
            raise ProbeKvError(ErrorCode.ERR, str(error)) from None
        except redis.RedisError as error:
            connection.disconnect()
            _raise_foreign_cause(error)
            raise self._record_failure(ErrorCode.OUTCOME_UNKNOWN, error) from None
        except BaseException:
            # The next command would otherwise get this one's reply.
            connection.disconnect()
            raise

    def _wait_for_reply(self, connection: Connection, deadline: float, probes: bool) -> None:
        """A lock wait and an unresponsive server both delay a reply. A PING on another connection tells them apart."""
        while not connection.wait_until_readable(max(0, min(self._failover_timeout / 2, deadline - time.monotonic()))):
            remaining_seconds = deadline - time.monotonic()
            if remaining_seconds <= 0:
                raise redis.TimeoutError("no reply before the timeout")
            if probes and remaining_seconds > self._failover_timeout and not self._probe_server():
                if connection.wait_until_readable(0):
                    return
                raise redis.TimeoutError(f"no reply to PING within {self._failover_timeout} s")

    def _probe_server(self) -> bool:
        with self._probe_lock.get_lock():
            if time.monotonic() >= self._probe_expiry:
                self._is_responsive = False
                with suppress(ProbeKvError):
                    self.call_command([b"PING"], self._failover_timeout)
                    self._is_responsive = True
                self._probe_expiry = time.monotonic() + self._failover_timeout / 2
            return self._is_responsive

    def _start_avoidance(self) -> None:
        self._avoidance_expiry = time.monotonic() + AVOIDANCE_SECONDS
        self.close_idle_connections()

    def _record_failure(self, code: ErrorCode, cause: Exception) -> ProbeKvError:
        self._start_avoidance()
        return ProbeKvError(code, f"the connection to {self._host}:{self._port} failed: {cause}")
