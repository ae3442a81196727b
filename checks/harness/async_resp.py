"""An asyncio RESP client, for scripts with thousands of concurrent transactions."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import RespError, encode_command, parse_line
from checks.harness.script import Result, run_script

SCENARIO_TIMEOUT_SECONDS = 220


class AsyncConnection:
    """Runs one command at a time."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    def close(self) -> None:
        self.writer.close()

    async def call(self, *command: object) -> Any:
        self.writer.write(encode_command(command))
        return await self.read_reply()

    async def call_checked(self, *command: object) -> Any:
        reply = await self.call(*command)
        if isinstance(reply, RespError):
            raise RuntimeError(f"{command[0]} failed: {reply[:200]}")
        return reply

    async def read_reply(self) -> Any:
        kind, value = parse_line(await self.reader.readline())
        if kind == b"*":
            return [await self.read_reply() for _ in range(value)]
        if kind == b"$":
            return None if value < 0 else (await self.reader.readexactly(value + 2))[:-2].decode("latin1")
        return value


async def open_connection(port: int) -> AsyncConnection:
    return AsyncConnection(*await asyncio.open_connection("127.0.0.1", port, limit=1 << 24))


class Transaction:
    """A RESP transaction on a connection of its own."""

    def __init__(self, connection: AsyncConnection, token: str) -> None:
        self.connection, self.token = connection, token

    async def call(self, command: str, *arguments: object) -> Any:
        return await self.connection.call(command, self.token, *arguments)

    def close(self) -> None:
        self.connection.close()


async def begin_transaction(port: int, *arguments: object) -> Transaction:
    connection = await open_connection(port)
    reply = await connection.call_checked("TXN.BEGIN", *arguments)
    return Transaction(connection, reply[0] if isinstance(reply, list) else reply)


def run_async_script(scenario: Callable[[LocalCluster], Awaitable[Result]], *options: object, **settings: Any) -> None:
    """Like run_script, on a LocalCluster with options, settings and the optimizing compiler."""

    def run_scenario() -> Result:
        with LocalCluster(*options, uses_optimizing_jit=True, **settings) as cluster:
            return asyncio.run(asyncio.wait_for(scenario(cluster), SCENARIO_TIMEOUT_SECONDS))

    run_script(run_scenario)
