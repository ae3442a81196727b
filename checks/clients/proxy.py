"""A TCP proxy that drops one connection at a chosen point of one RESP request."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from enum import Enum, auto

Address = tuple[str, int]


class Point(Enum):
    BEFORE_REQUEST = auto()
    WITHIN_REQUEST = auto()
    AFTER_REQUEST = auto()
    BEFORE_REPLY = auto()
    WITHIN_REPLY = auto()
    AFTER_REPLY = auto()


@dataclass(frozen=True)
class Drop:
    """`request_index` counts the requests of all connections, those of handshakes included."""

    request_index: int
    point: Point


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    """Returns the bytes of one RESP2 or RESP3 value."""
    frame = await reader.readuntil(b"\r\n")
    marker = chr(frame[0])
    length = int(frame[1:]) if marker in "$=*~%" else -1
    if marker in "$=":
        return frame + await reader.readexactly(length + 2 if length >= 0 else 0)
    for _ in range(2 * length if marker == "%" else length):
        frame += await read_frame(reader)
    return frame


class Proxy:
    """Sends each new connection to the next server, as a load balancer does."""

    def __init__(self, servers: Iterator[Address], drop: Drop | None) -> None:
        self.port = 0
        self.request_count = 0
        self.has_dropped = False
        self._servers = servers
        self._drop = drop
        self._relays: set[asyncio.Task[None]] = set()

    def accept_client(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._relays.add(asyncio.create_task(self._relay_connection(reader, writer)))

    async def close_connections(self) -> None:
        for relay in self._relays:
            relay.cancel()
        await asyncio.gather(*self._relays, return_exceptions=True)

    async def _relay_connection(
        self, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
    ) -> None:
        server_reader, server_writer = await asyncio.open_connection(*next(self._servers))
        reply_points: list[Point | None] = []
        directions = [
            asyncio.create_task(self._relay_requests(client_reader, server_writer, reply_points)),
            asyncio.create_task(self._relay_replies(server_reader, client_writer, reply_points)),
        ]
        try:
            await asyncio.wait(directions, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for direction in directions:
                direction.cancel()
            client_writer.close()
            server_writer.close()

    async def _relay_requests(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        reply_points: list[Point | None],
    ) -> None:
        cuts = (Point.BEFORE_REQUEST, Point.WITHIN_REQUEST, Point.AFTER_REQUEST)
        with suppress(OSError, asyncio.IncompleteReadError):
            while True:
                frame = await read_frame(reader)
                drop, request_index = self._drop, self.request_count
                point = drop.point if drop and drop.request_index == request_index else None
                self.request_count += 1
                reply_points.append(point)
                if not self._forward_frame(frame, writer, point, cuts):
                    return

    async def _relay_replies(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        reply_points: list[Point | None],
    ) -> None:
        cuts = (Point.BEFORE_REPLY, Point.WITHIN_REPLY, Point.AFTER_REPLY)
        with suppress(OSError, asyncio.IncompleteReadError):
            while self._forward_frame(await read_frame(reader), writer, reply_points.pop(0), cuts):
                pass

    def _forward_frame(
        self,
        frame: bytes,
        writer: asyncio.StreamWriter,
        point: Point | None,
        cuts: tuple[Point, Point, Point],
    ) -> bool:
        """At one of `cuts`, forwards none, half or all of `frame` and returns False."""
        if point not in cuts:
            writer.write(frame)
            return True
        writer.write(frame[: len(frame) * cuts.index(point) // 2])
        self.has_dropped = True
        return False


@asynccontextmanager
async def open_proxy(servers: list[Address], drop: Drop | None = None) -> AsyncIterator[Proxy]:
    proxy = Proxy(itertools.cycle(servers), drop)
    listener = await asyncio.start_server(proxy.accept_client, "127.0.0.1", 0)
    proxy.port = listener.sockets[0].getsockname()[1]
    try:
        yield proxy
    finally:
        listener.close()
        await proxy.close_connections()
