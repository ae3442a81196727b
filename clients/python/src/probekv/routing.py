"""Chooses the server of an attempt. Any server accepts any key, so a stale table costs only speed."""

import bisect
import random
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from .connection import Server
from .errors import ErrorCode, ProbeKvError
from .locks import ProcessLock

SLOT_COUNT = 65536
REFRESH_INTERVAL_SECONDS = 5.0
MIN_REFRESH_INTERVAL_SECONDS = 0.25


def _compute_crc_entry(checksum: int) -> int:
    for _ in range(8):
        checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum


_CRC32C_TABLE = [_compute_crc_entry(byte) for byte in range(256)]


def compute_slot(key: bytes) -> int:
    tag, brace, _ = key.partition(b"{")[2].partition(b"}")
    checksum = 0xFFFFFFFF
    for byte in tag if tag and brace else key:
        checksum = _CRC32C_TABLE[(checksum ^ byte) & 0xFF] ^ checksum >> 8
    return (checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64 >> 48


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.strip().rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ValueError(f"address {address!r} is not HOST:PORT")
    return host.strip("[]"), int(port)


class Router:
    def __init__(
        self,
        addresses: Sequence[str],
        create_server: Callable[[str, int], Server],
        routes_to_leaders: bool,
        refresh_timeout_seconds: float,
    ) -> None:
        if not addresses:
            raise ValueError("addresses is empty")
        self._create_server = create_server
        self._seeds = {address: create_server(*address) for address in map(parse_address, addresses)}
        self._servers = self._seeds
        self._routes_to_leaders = routes_to_leaders
        self._refresh_timeout = refresh_timeout_seconds
        # The first slot and the leader of each shard. Until SLOTS has answered, the seeds share the slots.
        seeds = random.sample(list(self._seeds.values()), len(self._seeds))
        self._table = ([index * SLOT_COUNT // len(seeds) for index in range(len(seeds))], seeds)
        self._refresh_lock = ProcessLock()
        self._refresh_time = -REFRESH_INTERVAL_SECONDS
        self._is_closed = False

    def choose_server(self, key: bytes, failed_server: Server | None, timeout_seconds: float) -> Server:
        """Returns the leader of key, unless it is avoided or is failed_server, where the last attempt met an outage."""
        if self._is_closed:
            raise ProbeKvError(ErrorCode.ERR, "the client is closed", is_local=True)
        interval = MIN_REFRESH_INTERVAL_SECONDS if failed_server else REFRESH_INTERVAL_SECONDS
        if self._routes_to_leaders and time.monotonic() - self._refresh_time >= interval:
            self._refresh_table(failed_server, min(timeout_seconds, self._refresh_timeout))
        first_slots, leaders = self._table
        leader = leaders[bisect.bisect(first_slots, compute_slot(key)) - 1]
        return self._choose_random_server(failed_server) if leader is failed_server or leader.is_avoided() else leader

    def has_responsive_server(self) -> bool:
        return not all(server.is_avoided() for server in self._servers.values())

    def close(self) -> None:
        self._is_closed = True
        for server in self._servers.values():
            server.close_idle_connections()

    def _choose_random_server(self, failed_server: Server | None) -> Server:
        servers = list(self._servers.values())
        responsive = [server for server in servers if not server.is_avoided()]
        return random.choice([server for server in responsive if server is not failed_server] or responsive or servers)

    def _refresh_table(self, failed_server: Server | None, timeout_seconds: float) -> None:
        lock = self._refresh_lock.get_lock()
        if not lock.acquire(blocking=False):
            return
        try:
            # The attempt that follows reports any error that is not specific to SLOTS.
            with suppress(ProbeKvError):
                server = self._choose_random_server(failed_server)
                self._install_table(sorted(server.call_command([b"SLOTS"], timeout_seconds)))
        finally:
            self._refresh_time = time.monotonic()
            lock.release()

    def _install_table(self, shards: list[tuple[int, int, bytes, int, int, int]]) -> None:
        if not shards:
            return
        addresses = [(shard[2].decode(), shard[3]) for shard in shards]
        leaders = {address: self._servers.get(address) or self._create_server(*address) for address in set(addresses)}
        previous_servers, self._servers = self._servers, self._seeds | leaders
        self._table = ([shard[0] for shard in shards], [leaders[address] for address in addresses])
        for address in previous_servers.keys() - self._servers.keys():
            previous_servers[address].close_idle_connections()
