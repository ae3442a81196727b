"""Checkouts credit three hot counters, while payouts and settlements drain them to their floor.

Every write has its own idempotency key, the request key, which identifies it in the change feed.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable
from typing import Any

from ..recorder import FINAL_READ_TIMEOUT_S, Recorder, Session

CHECKOUT_CLIENT_COUNT = 20
# A counter is striped from 200 adds per read on, so the first is mostly striped and the last never.
DEBIT_WEIGHTS = (1, 2, 7)
CUSTOMER_FLOOR = -20_000
MIN_SETTLED_TOTAL = 500
BACKLOG_CREDIT_COUNT = 3_000
BACKLOG_LIMIT_S = 2
ROLLBACK_LIMIT_S = 2
DECIDED_CODES = ("", "CONDITION_FAILED", "DUPLICATE")


class SettlementWorkload:
    def __init__(self, recorder: Recorder, bridge_address: str) -> None:
        self._recorder = recorder
        self._bridge_address = bridge_address
        self._counters = [f"{recorder.prefix}{{merchant{index}}}" for index in range(3)]
        self._customers = [f"{recorder.prefix}{{customer{index}}}" for index in range(32)]

    async def run_clients(self) -> None:
        """Each client has an action and its mean pause in seconds."""
        clients = [(self._send_checkout, 0.02)] * CHECKOUT_CLIENT_COUNT
        clients += [(self._send_settlement, 2)] * 2
        clients += [(self._send_payout, 1), (self._send_payout_burst, 8), (self._read_accounts, 5)]
        clients += [
            (self._send_rollback_behind_commit, 0.3),
            (self._send_commit_behind_credits, 12),
        ]
        await asyncio.gather(*(self._repeat_action(*client) for client in clients))

    async def commit_end_marker(self) -> str:
        """Returns the key of a request that the feed orders after every write to an account."""
        request = self._create_request_key(self._counters[0])
        deadline_s = self._recorder.get_time_s() + FINAL_READ_TIMEOUT_S
        while self._recorder.get_time_s() < deadline_s:
            async with self._recorder.open_session("end", request=request, adds=[]) as session:
                await session.begin_transaction("IDEMPOTENCY", request)
                await session.send_with_token("TXN.GETFORUPDATE", *self._counters, *self._customers)
                await session.send_with_token("TXN.COMMIT")
            if session.attempt.code in DECIDED_CODES:
                break
            await asyncio.sleep(0.1)
        await self._read_accounts()
        return request

    async def _repeat_action(self, action: Callable[[], Awaitable[None]], pause_s: float) -> None:
        while self._recorder.is_running():
            await action()
            remaining_s = self._recorder.duration_s - self._recorder.get_time_s()
            await asyncio.sleep(min(remaining_s, random.uniform(0, 2 * pause_s)))

    def _create_request_key(self, account: str) -> str:
        return f"{account}:request:{self._recorder.allocate_id()}"

    def _select_server(self) -> str:
        is_java = random.random() < 0.5
        return self._bridge_address if is_java else random.choice(self._recorder.servers)

    async def _send_checkout(self) -> None:
        amounts = [(counter, random.randint(1, 9)) for counter in random.sample(self._counters, 2)]
        await self._send_transfer(random.choice(self._customers), CUSTOMER_FLOOR, amounts)

    async def _send_payout(self) -> None:
        amounts = [(random.choice(self._customers), random.randint(1, 2_000))]
        await self._send_transfer(random.choices(self._counters, DEBIT_WEIGHTS)[0], 0, amounts)

    async def _send_payout_burst(self) -> None:
        counter = random.choice(self._counters)
        amount = random.choice([150, 500, 1_500])
        payees = random.sample(self._customers, 20)
        await asyncio.gather(
            *(self._send_transfer(counter, 0, [(payee, amount)]) for payee in payees)
        )

    async def _send_transfer(self, payer: str, floor: int, amounts: list[tuple[str, int]]) -> None:
        total = sum(amount for _, amount in amounts)
        request = self._create_request_key(payer)
        command = ["TXN.EXEC", request, "ADDMIN", payer, str(-total), str(floor)]
        command += [word for key, amount in amounts for word in ("ADD", key, str(amount))]

        async def send_command(session: Session) -> None:
            await session.send_commands(command)

        adds = [(payer, -total), *amounts]
        await self._retry_request("transfer", send_command, request, adds=adds, floor=floor)

    async def _send_settlement(self) -> None:
        """Two settlements of two counters can deadlock."""
        choices = random.choices(self._counters, DEBIT_WEIGHTS, k=random.choice([1, 2]))
        counters = list(dict.fromkeys(choices))
        payee = random.choice(self._customers)
        request = self._create_request_key(payee)
        hold_ms = random.choice([0, 30, 100, 300])

        async def settle_counters(session: Session, digest: str = payee) -> None:
            if session.attempt.server == self._bridge_address:
                arguments = [digest, str(hold_ms), str(MIN_SETTLED_TOTAL), payee, *counters]
                await session.send_commands(["SETTLE", request, *arguments])
                return
            await session.begin_transaction("IDEMPOTENCY", request, "DIGEST", digest)
            reads = [await session.send_with_token("TXN.GETFORUPDATE", key) for key in counters]
            if session.attempt.code:
                return
            await asyncio.sleep(hold_ms / 1000)
            total = sum(int(read.reply[0] or 0) for read in reads)
            writes = [word for key in counters for word in ("SET", key, "0")]
            if total < MIN_SETTLED_TOTAL:
                await session.send_with_token("TXN.DECLINE", str(total))
            else:
                await session.send_with_token("TXN.COMMIT", *writes, "ADD", payee, str(total))

        parameters = {"counters": counters, "payee": payee}
        session = await self._retry_request("settlement", settle_counters, request, **parameters)
        last_step = session.attempt.steps[-1]
        code = session.attempt.code
        is_declined = code == "CONDITION_FAILED" or (not code and last_step.name == "TXN.DECLINE")
        if not is_declined and last_step.reply != "OK":
            return
        same_kind = "declined_digest" if is_declined else "same_digest"
        for kind, digest in ((same_kind, payee), ("other_digest", "other")):
            async with self._recorder.open_session(kind, self._select_server()) as repeat:
                await settle_counters(repeat, digest)

    async def _retry_request(
        self, kind: str, send: Callable[[Session], Awaitable[None]], request: str, **parameters: Any
    ) -> Session:
        """Each attempt selects its interface anew. Outcomes are queried between the attempts."""
        while True:
            async with self._recorder.open_session(
                kind, self._select_server(), request=request, **parameters
            ) as session:
                await send(session)
            if session.attempt.code or kind == "settlement" or random.random() < 0.1:
                async with self._recorder.open_session("outcome", self._select_server()) as query:
                    await query.send_commands(["TXN.OUTCOME", request])
            if session.attempt.code in DECIDED_CODES or not self._recorder.is_running():
                return session
            await asyncio.sleep(0.05)

    async def _read_accounts(self) -> None:
        async with self._recorder.open_session("accounts") as session:
            await session.send_commands(["MGET", *self._counters, *self._customers])

    async def _send_rollback_behind_commit(self) -> None:
        """The holder's TXN.DECLINE tells whether the commit was blocked throughout."""
        key = f"{self._recorder.prefix}{{blocked{self._recorder.allocate_id()}}}"
        request = self._create_request_key(key)
        adds = [(key, 1), (random.choice(self._counters), 1)]
        async with self._recorder.open_session("rollback_holder", blocked=request) as holder:
            if (await holder.begin_transaction("GETFORUPDATE", key)).error:
                return
            async with self._recorder.open_session(
                "rollback", holder.attempt.server, request=request, adds=adds
            ) as waiter:
                begin = await waiter.begin_transaction("IDEMPOTENCY", request)
                if begin.error:
                    await holder.send_with_token("TXN.ROLLBACK")
                    return
                writes = [word for account, _ in adds for word in ("ADD", account, "1")]
                commit = ["TXN.COMMIT", begin.reply[0], *writes]
                rollback = ["TXN.ROLLBACK", begin.reply[0]]
                pipeline = asyncio.create_task(waiter.send_commands(commit, rollback))
                # A release after about 50 ms races with the cancellation.
                hold_s = random.choice([random.uniform(0.03, 0.07), ROLLBACK_LIMIT_S])
                release_s = self._recorder.get_time_s() + hold_s
                while self._recorder.get_time_s() < release_s:
                    await holder.send_commands(["MGET", key])
                    await asyncio.sleep(0.01)
                await holder.send_with_token("TXN.DECLINE")
                await pipeline

    async def _send_commit_behind_credits(self) -> None:
        """The credits wait for the lock of a transaction whose commit follows them."""
        key = f"{self._recorder.prefix}{{backlog{self._recorder.allocate_id()}}}"
        request = self._create_request_key(key)
        async with self._recorder.open_session(
            "backlog", request=request, adds=[(key, 1)]
        ) as holder:
            begin = await holder.begin_transaction("IDEMPOTENCY", request, "GETFORUPDATE", key)
            if begin.error:
                return
            credits = [
                ["TXN.EXEC", self._create_request_key(key), "ADD", key, "1"]
                for _ in range(BACKLOG_CREDIT_COUNT)
            ]
            commit = ["TXN.COMMIT", begin.reply[0], "ADD", key, "1"]
            pipeline = asyncio.create_task(holder.send_commands(*credits, commit))
            # Replies come in command order, so only another connection can time the commit.
            async with self._recorder.open_session(
                "backlog_reads", holder.attempt.server, blocked=request
            ) as reader:
                while not (step := await reader.send_commands(["GET", key])).error:
                    if step.reply or pipeline.done():
                        break
                    await asyncio.sleep(0.05)
            await pipeline
