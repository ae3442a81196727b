"""Runs commands through a stock client in another process.

A bridge reads lines `ID CLIENT_ID PORT COMMAND [; COMMAND...]` and handles them concurrently. It
has one client with default settings per CLIENT_ID, and closes it on a line without a command.
Several commands are one pipeline. It prints `ID` and then one of: `REPLY` and the last reply's
words, `ERROR` and the first error reply, or `DISCONNECTED`.
"""

import asyncio
import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from ..history import DISCONNECTED


@dataclass(frozen=True)
class Result:
    """`code` is empty on success, and `words` are then the reply's values."""

    code: str
    words: list[str]


class Bridge:
    def __init__(self, name: str, process: asyncio.subprocess.Process) -> None:
        self.name = name
        self._process = process
        self._ids = itertools.count()
        self._results: dict[str, asyncio.Future[Result]] = {}

    @asynccontextmanager
    async def open_client(self, port: int) -> AsyncIterator["Client"]:
        client = Client(self, f"{next(self._ids)} {port}")
        try:
            yield client
        finally:
            await client.send_commands()

    async def send_line(self, line: str) -> Result:
        request_id = str(next(self._ids))
        self._results[request_id] = asyncio.get_running_loop().create_future()
        assert self._process.stdin
        self._process.stdin.write(f"{request_id} {line}\n".encode())
        return await self._results[request_id]

    async def read_results(self) -> None:
        assert self._process.stdout
        async for line in self._process.stdout:
            request_id, kind, *words = line.decode().split()
            code = {"REPLY": "", "ERROR": "".join(words[:1]), DISCONNECTED: DISCONNECTED}[kind]
            self._results.pop(request_id).set_result(Result(code, words))
        raise RuntimeError(f"the bridge to {self.name} has exited")


@dataclass(frozen=True)
class Client:
    bridge: Bridge
    address: str

    async def send_commands(self, *commands: str) -> Result:
        return await self.bridge.send_line(f"{self.address} {' ; '.join(commands)}".strip())


@asynccontextmanager
async def open_bridge(name: str, command: list[str]) -> AsyncIterator[Bridge]:
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)
    bridge = Bridge(name, process)
    try:
        async with asyncio.TaskGroup() as tasks:
            reader = tasks.create_task(bridge.read_results())
            yield bridge
            reader.cancel()
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()
