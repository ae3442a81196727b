"""A RESP client that writes every exchange to the history."""

import asyncio
import itertools
import random
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import Any, TextIO

from .harness.resp import encode_command
from .history import Attempt, Step, encode_attempt

CONNECT_TIMEOUT_S = 2
# Longer than the server's lock timeout and commit timeout, so that their errors are recorded.
REPLY_TIMEOUT_S = 25
RECONNECT_DELAY_S = 0.05
FINAL_READ_TIMEOUT_S = 120

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def read_reply(reader: asyncio.StreamReader) -> tuple[Any, str]:
    """Returns the next reply's value and its error text, which is empty on success."""
    line = (await reader.readuntil(b"\r\n")).decode()
    marker, text = line[0], line[1:-2]
    if marker == "-":
        return None, text
    if marker in "+:":
        return text, ""
    if int(text) < 0:
        return None, ""
    if marker == "$":
        value = (await reader.readexactly(int(text) + 2))[:-2].decode()
        # No workload stores "OK", so in the history it always means the simple string +OK.
        return "$OK" if value == "OK" else value, ""
    return [(await read_reply(reader))[0] for _ in range(int(text))], ""


class Recorder:
    """Owns the clock, the idle connections and the history file of one run."""

    def __init__(self, servers: list[str], duration_s: float, output: TextIO) -> None:
        self.servers = servers
        # Random, so that no existing key has it.
        self.prefix = f"_promise:{secrets.token_hex(8)}:"
        self.idle_connections: defaultdict[str, list[Connection]] = defaultdict(list)
        self.duration_s = duration_s
        self._output = output
        self._origin_s = time.monotonic()
        self.origin_unix_s = time.time()
        self._ids = itertools.count()

    def get_time_s(self) -> float:
        return round(time.monotonic() - self._origin_s, 6)

    def is_running(self) -> bool:
        return self.get_time_s() < self.duration_s

    def allocate_id(self) -> int:
        return next(self._ids)

    @asynccontextmanager
    async def open_session(
        self, kind: str, server: str | None = None, **parameters: Any
    ) -> AsyncIterator["Session"]:
        """Records one attempt on `server`, by default a random one."""
        server = server or random.choice(self.servers)
        session = Session(self, Attempt(kind, f"t{self.allocate_id()}", server, parameters))
        yield session
        self._output.write(encode_attempt(session.attempt) + "\n")
        if session.connection:
            self.idle_connections[server].append(session.connection)


class Session:
    """One attempt on one connection. It never reconnects after its first command."""

    def __init__(self, recorder: Recorder, attempt: Attempt) -> None:
        self.attempt = attempt
        self.connection: Connection | None = None
        self._recorder = recorder

    async def begin_transaction(self, *options: str) -> Step:
        return await self.send_commands(["TXN.BEGIN", "LABEL", self.attempt.label, *options])

    async def send_with_token(
        self, name: str, *arguments: str, timeout_s: float = REPLY_TIMEOUT_S
    ) -> Step:
        """Sends a command of the transaction. If TXN.BEGIN failed, returns that step instead."""
        begin = self.attempt.steps[0]
        if begin.error:
            return begin
        return await self.send_commands([name, begin.reply[0], *arguments], timeout_s=timeout_s)

    async def send_commands(self, *commands: list[str], timeout_s: float = REPLY_TIMEOUT_S) -> Step:
        """Pipelines `commands` and returns the last step. Disconnects after `timeout_s`."""
        if not self.attempt.steps:
            await self._acquire_connection()
        steps = [Step(command, self._recorder.get_time_s()) for command in commands]
        self.attempt.steps += steps
        if self.connection:
            reader, writer = self.connection
            try:
                async with asyncio.timeout(timeout_s):
                    writer.write(b"".join(map(encode_command, commands)))
                    for step in steps:
                        step.reply, step.error = await read_reply(reader)
                        step.received_s = self._recorder.get_time_s()
            except (OSError, asyncio.IncompleteReadError):
                writer.close()
                self.connection = None
        return steps[-1]

    async def _acquire_connection(self) -> None:
        idle_connections = self._recorder.idle_connections[self.attempt.server]
        while idle_connections:
            reader, writer = idle_connections.pop()
            if not reader.at_eof() and not writer.is_closing():
                self.connection = reader, writer
                return
            writer.close()
        host, _, port = self.attempt.server.rpartition(":")
        with suppress(OSError):
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                self.connection = await asyncio.open_connection(host, int(port) + 1)
        if not self.connection:
            await asyncio.sleep(RECONNECT_DELAY_S)
