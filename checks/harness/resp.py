"""A blocking RESP client."""

import socket
import ssl
import time
from collections.abc import Iterable, Sequence
from typing import Any

Command = Sequence[object]


class RespError(str):
    """An error reply, which a connection returns as a value."""

    @property
    def code(self) -> str:
        return self.split()[0]


def get_outcome(reply: object) -> str:
    return reply.code if isinstance(reply, RespError) else "OK"


def create_expiry(lifetime_seconds: float) -> tuple[str, int]:
    """Returns the option with which an idempotency record expires lifetime_seconds from now."""
    return "PXAT", int((time.time() + lifetime_seconds) * 1000)


def encode_command(command: Command) -> bytes:
    parts = [part if isinstance(part, bytes) else str(part).encode() for part in command]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(part), part) for part in parts)


def parse_line(line: bytes) -> tuple[bytes, Any]:
    """Returns the type byte of a reply's first line, and its value or length."""
    if not line.endswith(b"\r\n"):
        raise ConnectionError("connection closed")
    kind, text = line[:1], line[1:-2].decode(errors="replace")
    if kind == b"-":
        return kind, RespError(text)
    return kind, int(text) if kind in b":$*" else text


class Connection:
    """A loopback connection. Bulk strings are Latin-1 text unless returns_bytes is set."""

    def __init__(
        self,
        port: int,
        timeout_seconds: float = 60,
        tls_context: ssl.SSLContext | None = None,
        returns_bytes: bool = False,
    ) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.reader = self.socket.makefile("rb")
        self.returns_bytes = returns_bytes

    def close(self) -> None:
        self.reader.close()
        self.socket.close()

    def send_commands(self, *commands: Command) -> None:
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def send_command(self, *command: object) -> None:
        self.send_commands(command)

    def read_reply(self) -> Any:
        kind, value = parse_line(self.reader.readline())
        if kind == b"*":
            return [self.read_reply() for _ in range(value)]
        if kind != b"$":
            return value
        if value < 0:
            return None
        data = self.reader.read(value + 2)
        if len(data) < value + 2:
            raise ConnectionError("connection closed")
        return data[:-2] if self.returns_bytes else data[:-2].decode("latin1")

    def call_pipeline(self, commands: Iterable[Command]) -> list[Any]:
        batch = list(commands)
        self.send_commands(*batch)
        return [self.read_reply() for _ in batch]

    def call(self, *command: object) -> Any:
        return self.call_pipeline([command])[0]

    def call_checked(self, *command: object) -> Any:
        reply = self.call(*command)
        if isinstance(reply, RespError):
            raise RuntimeError(f"{command[0]} failed: {reply}")
        return reply

    def call_until_success(self, *command: object, attempt_count: int = 100, interval_seconds: float = 0.2) -> Any:
        for _ in range(attempt_count):
            if not isinstance(reply := self.call(*command), RespError):
                return reply
            time.sleep(interval_seconds)
        raise RuntimeError(f"{command[0]} failed {attempt_count} times: {reply}")

    def call_until_deadline(self, *command: object, timeout_seconds: float = 30) -> Any:
        deadline = time.monotonic() + timeout_seconds
        while isinstance(reply := self.call(*command), RespError):
            if time.monotonic() > deadline:
                raise RuntimeError(f"{command[0]} still fails after {timeout_seconds} s: {reply}")
            time.sleep(0.05)
        return reply

    def scan_keys(self, prefix: str = "") -> dict[str, str]:
        """Returns the keys and values of one snapshot."""
        for _ in range(40):
            reply = self.call("TXN.BEGIN", "READONLY")
            values: dict[str, str] = {}
            cursor, token = "0", reply[0]
            while not isinstance(reply, RespError):
                reply = self.call("TXN.SCAN", token, prefix, cursor.encode("latin1"), "COUNT", 5000)
                if not isinstance(reply, RespError):
                    cursor = reply[0]
                    values.update(zip(reply[1][::2], reply[1][1::2], strict=True))
                    if cursor == "0":
                        self.call("TXN.ROLLBACK", token)
                        return values
            time.sleep(0.5)
        raise RuntimeError(f"TXN.SCAN failed 40 times: {reply}")


def connect_when_listening(port: int, timeout_seconds: float = 90) -> Connection:
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return Connection(port)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)
