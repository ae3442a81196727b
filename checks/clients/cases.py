"""The cases that run through each stock client, and their rules."""

import asyncio
import random
import secrets
from collections import Counter
from enum import Enum

from ..history import UNKNOWN_CODES
from ..report import Report
from .bridge import Bridge, Client
from .proxy import Address, Drop, Point, open_proxy
from .transfers import (
    IDEMPOTENT_SENDERS,
    SENDERS,
    Sender,
    Transfer,
    retry_transfer,
    send_interactive,
)

INITIAL_BALANCE = 1_000_000
MAX_CONCURRENT_DROPS = 8
THREAD_COUNT = 8
TRANSFERS_PER_THREAD = 40
SHARED_ACCOUNT_COUNT = 30
LOCK_DURATION_S = 7


class ClientRule(Enum):
    EXACTLY_ONCE = "a transfer with an idempotency key applies once, whatever is dropped"
    TRUTHFUL = "a transfer without one applies once if acknowledged, and otherwise once or never"
    POOL = "concurrent transfers on one default client all commit, and each applies wholly"
    OLD_FORM = "a pipeline in the connection-bound form gets ERR and commits nothing"
    ABANDONED = "an INCRBY that gave up on a locked key does not apply later"


class Cases:
    """Runs the cases through `bridge`. Set-up and final reads use a client without drops."""

    def __init__(
        self, bridge: Bridge, control: Client, servers: list[Address], report: Report
    ) -> None:
        self._bridge = bridge
        self._control = control
        self._servers = servers
        self._report = report
        self._drop_slots = asyncio.Semaphore(MAX_CONCURRENT_DROPS)

    async def run_cases(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._increment_locked_key())
            await self._send_old_form()
            await asyncio.gather(*map(self._drop_at_every_point, SENDERS))
            await self._share_client()

    async def _drop_at_every_point(self, sender: Sender) -> None:
        request_count = await self._transfer_with_drop(sender, None)
        drops = [Drop(index, point) for index in range(request_count) for point in Point]
        await asyncio.gather(*(self._transfer_with_drop(sender, drop) for drop in drops))

    async def _transfer_with_drop(self, sender: Sender, drop: Drop | None) -> int:
        """Returns the number of requests that the client sent."""
        async with self._drop_slots:
            source, target = await self._create_accounts(2)
            async with (
                open_proxy(random.sample(self._servers, len(self._servers)), drop) as proxy,
                self._bridge.open_client(proxy.port) as client,
            ):
                code = await retry_transfer(
                    sender, client, Transfer(create_key(), source, target, 30)
                )
            changes = await self._read_changes([source, target])
        is_idempotent = sender in IDEMPOTENT_SENDERS
        is_valid = not code and changes == [-30, 30]
        if code in UNKNOWN_CODES and not is_idempotent:
            is_valid = changes in ([-30, 30], [0, 0])
        self._add_case(
            ClientRule.EXACTLY_ONCE if is_idempotent else ClientRule.TRUTHFUL,
            is_valid and proxy.has_dropped == bool(drop),
            f"{sender.__name__} with {drop}: {code or 'OK'}, balances changed by {changes}, "
            f"dropped: {proxy.has_dropped}",
        )
        return proxy.request_count

    async def _share_client(self) -> None:
        accounts = await self._create_accounts(SHARED_ACCOUNT_COUNT)
        expected: Counter[str] = Counter()
        codes: Counter[str] = Counter()

        async def run_thread(client: Client) -> None:
            for _ in range(TRANSFERS_PER_THREAD):
                source, target = random.sample(accounts, 2)
                transfer = Transfer("", source, target, random.randint(1, 99))
                code = await retry_transfer(send_interactive, client, transfer)
                codes[code or "OK"] += 1
                if not code:
                    expected.update({source: -transfer.amount, target: transfer.amount})

        async with (
            open_proxy(self._servers) as proxy,
            self._bridge.open_client(proxy.port) as client,
        ):
            await asyncio.gather(*(run_thread(client) for _ in range(THREAD_COUNT)))
        changes = await self._read_changes(accounts)
        wrong_count = sum(change != expected[key] for key, change in zip(accounts, changes))
        is_valid = not wrong_count and set(codes) == {"OK"}
        self._add_case(ClientRule.POOL, is_valid, f"{dict(codes)}, {wrong_count} wrong balances")

    async def _send_old_form(self) -> None:
        [key] = await self._create_accounts(1)
        async with (
            open_proxy(self._servers) as proxy,
            self._bridge.open_client(proxy.port) as client,
        ):
            result = await client.send_commands("TXN.BEGIN", f"TXN.ADD {key} 1", "TXN.COMMIT")
        is_valid = result.code == "ERR" and await self._read_changes([key]) == [0]
        self._add_case(ClientRule.OLD_FORM, is_valid, str(result))

    async def _increment_locked_key(self) -> None:
        [key] = await self._create_accounts(1)
        async with (
            open_proxy(self._servers) as proxy,
            self._bridge.open_client(proxy.port) as holder,
            self._bridge.open_client(proxy.port) as client,
        ):
            token = (await holder.send_commands(f"TXN.BEGIN GETFORUPDATE {key}")).words[0]
            increments = asyncio.gather(
                *(client.send_commands(f"INCRBY {key} 100") for _ in range(4))
            )
            for _ in range(LOCK_DURATION_S):
                await asyncio.sleep(1)
                await holder.send_commands(f"TXN.GET {token} {key}")
            commit = await holder.send_commands(f"TXN.COMMIT {token}")
            codes = [result.code or "OK" for result in await increments]
            [change] = await self._read_changes([key])
        is_valid = not commit.code and change == 100 * codes.count("OK") < 400
        self._add_case(ClientRule.ABANDONED, is_valid, f"{codes} added {change}; holder: {commit}")

    async def _create_accounts(self, count: int) -> list[str]:
        keys = [create_key() for _ in range(count)]
        await self._run_control("MSET " + " ".join(f"{key} {INITIAL_BALANCE}" for key in keys))
        return keys

    async def _read_changes(self, keys: list[str]) -> list[int]:
        """Locks the keys, so that it follows every commit that still waits or runs."""
        token, *values = await self._run_control(f"TXN.BEGIN GETFORUPDATE {' '.join(keys)}")
        await self._run_control(f"TXN.COMMIT {token}")
        return [int(value) - INITIAL_BALANCE for value in values]

    async def _run_control(self, command: str) -> list[str]:
        result = await self._control.send_commands(command)
        if result.code:
            raise RuntimeError(f"{command} failed: {result}")
        return result.words

    def _add_case(self, rule: ClientRule, is_satisfied: bool, description: str) -> None:
        self._report.add_case(rule, is_satisfied, f"{self._bridge.name}: {description}")


def create_key() -> str:
    """Returns a random key, so that it cannot be a user's."""
    return f"_promise:{secrets.token_hex(8)}"
