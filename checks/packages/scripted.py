"""Checks the retry rules and the routing against servers with scripted replies."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field

from checks.clients.bridge import Bridge, Client
from checks.clients.proxy import read_frame
from checks.harness.slots import SLOT_COUNT, compute_slot

from .transfers import Kind, Transfer

CLOSE = "close"
OK, BEGUN, READ, BEGUN_AND_READ = "+OK", "*1\r\n+t1", "*1\r\n+9", "*2\r\n+t1\r\n+9"
OWN_FAILURE = "-OUTCOME_UNKNOWN another copy of the request may have committed or may yet commit; this one failed with"
BUSY = "OVERLOADED busy; retry after 300 ms"
UNKNOWN = "OUTCOME_UNKNOWN"


@dataclass(frozen=True)
class Case:
    """The client must send one command for each reply, and end with expected_codes: the code and the own code."""

    kind: Kind
    replies: list[str]
    expected_codes: list[str]
    max_attempts: int = 9
    min_seconds: float = 0
    last_begin_has: str = ""


CASES = [
    Case(Kind.EXECUTE, [CLOSE, f"{OWN_FAILURE} ABORTED x", f"{OWN_FAILURE} TXN_TIMEOUT x", OK], []),
    Case(Kind.EXECUTE, [f"{OWN_FAILURE} {BUSY}", OK], [], min_seconds=0.3),
    Case(Kind.EXECUTE, [f"{OWN_FAILURE} {BUSY}"], [UNKNOWN, "OVERLOADED"], max_attempts=1),
    Case(Kind.EXECUTE, [CLOSE, f"{OWN_FAILURE} {BUSY}"], [UNKNOWN, UNKNOWN], max_attempts=2),
    Case(Kind.EXECUTE, [f"{OWN_FAILURE} KILLED x"], [UNKNOWN, "KILLED"]),
    Case(Kind.EXECUTE, [f"{OWN_FAILURE} UNAVAILABLE shard 1 refuses writes: x"], [UNKNOWN, "UNAVAILABLE"]),
    Case(Kind.EXECUTE, ["-ERR permission denied"], ["ERR", "ERR"]),
    Case(Kind.EXECUTE, [CLOSE, "-ERR permission denied"], [UNKNOWN, UNKNOWN]),
    Case(Kind.EXECUTE, [CLOSE, "-CONDITION_FAILED x"], ["CONDITION_FAILED", "CONDITION_FAILED"]),
    Case(Kind.IDEMPOTENT, [BEGUN, READ, READ, CLOSE, "-DUPLICATE x"], [], last_begin_has="RETRY t1"),
    Case(Kind.IDEMPOTENT, [BEGUN, "-DEADLOCK x"], [UNKNOWN, "DEADLOCK"], max_attempts=1),
    Case(Kind.IDEMPOTENT, [BEGUN, "*1\r\n+0", "-UNAVAILABLE x", BEGUN, READ, READ, OK], []),
    Case(Kind.TRANSACTION, [BEGUN_AND_READ, READ, CLOSE], [UNKNOWN, UNKNOWN]),
    Case(Kind.TRANSACTION, [BEGUN_AND_READ, CLOSE], ["UNAVAILABLE", "UNAVAILABLE"], max_attempts=1),
    Case(Kind.TRANSACTION, [BEGUN_AND_READ, f"-{UNKNOWN} x", BEGUN_AND_READ, READ, OK], []),
    Case(Kind.TRANSACTION, [BEGUN_AND_READ, "-KILLED x"], ["KILLED", "KILLED"]),
    # The function throws for the value x, which the validation then finds to be stale.
    Case(Kind.TRANSACTION, ["*2\r\n+t1\r\n+x", "-UNAVAILABLE x", BEGUN_AND_READ, READ, OK], []),
    Case(
        Kind.TRANSACTION,
        [f"-{BUSY}; begin again with RETRY t0", BEGUN_AND_READ, READ, OK],
        [],
        min_seconds=0.3,
        last_begin_has="RETRY t0",
    ),
]


@dataclass
class ScriptedServer:
    """Records the TXN commands. After the last of replies, it answers them with OK."""

    replies: list[str]
    port: int = 0
    slots_reply: str = "*0"
    commands: list[list[str]] = field(default_factory=list)

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            while (reply := self.choose_reply((await read_frame(reader)).decode().split("\r\n")[2::2])) != CLOSE:
                writer.write(f"{reply}\r\n".encode())
        writer.close()

    def choose_reply(self, command: list[str]) -> str:
        if not command[0].startswith("TXN."):
            return self.slots_reply if command[0] == "SLOTS" else OK
        self.commands.append(command)
        return self.replies.pop(0) if self.replies else OK


@asynccontextmanager
async def open_server(replies: list[str]) -> AsyncIterator[ScriptedServer]:
    server = ScriptedServer(list(replies))
    listener = await asyncio.start_server(server.serve_connection, "127.0.0.1", 0)
    server.port = listener.sockets[0].getsockname()[1]
    try:
        yield server
    finally:
        listener.close()


async def check_retry_rules(bridge: Bridge) -> None:
    for case in CASES:
        async with open_server(case.replies) as server, bridge.open_client(server.port) as client:
            start_time = time.monotonic()
            result = await Transfer(case.kind, "source", "target", 1).send(client, case.max_attempts)
            description = f"{bridge.name}: {case} gave {result} after {server.commands}"
            assert result.words[:2] == case.expected_codes, description
            assert len(server.commands) == len(case.replies), description
            assert time.monotonic() - start_time >= case.min_seconds, description
            begins = [" ".join(command) for command in server.commands if command[0] == "TXN.BEGIN"]
            assert case.last_begin_has in "".join(begins[-1:]), description


async def check_routing(bridge: Bridge) -> None:
    async with open_server([]) as seed, open_server([]) as other:
        half = SLOT_COUNT // 2
        seed.slots_reply = other.slots_reply = "*2" + "".join(
            f"\r\n*6\r\n:{first}\r\n:{first + half - 1}\r\n+127.0.0.1\r\n:{server.port}\r\n:1\r\n:0"
            for first, server in ((0, seed), (half, other))
        )
        client = Client(bridge, f"routing {seed.port},{seed.port}")
        while not other.commands:
            await Transfer(Kind.EXECUTE, "source", "target", 1).send(client)
        forms = [("é{}", "é{}"), ("a{{t{}}}b}}", "t{}"), ("{{}}{{{}}}", "{{}}{{{}}}"), ("}}{{{}", "}}{{{}")]
        for (key_form, tag_form), index in itertools.product(forms, range(12)):
            key = key_form.format(index)
            await Transfer(Kind.EXECUTE, "source", "target", 1, key).send(client)
            leader = seed if compute_slot(tag_form.format(index)) < half else other
            assert leader.commands[-1][1] == key, f"{bridge.name} did not send {key} to its leader"
        await client.send_commands()
