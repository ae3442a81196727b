"""Idempotent payments and snapshots of them.

A ledger is a few accounts and a bounded number of payment records, so that one read covers it.
A record's value is the label of the attempt that wrote it.
"""

import asyncio
import random
from typing import Any

from .recorder import FINAL_READ_TIMEOUT_S, REPLY_TIMEOUT_S, Recorder, Session

ACCOUNT_COUNT = 8
PAYMENTS_PER_LEDGER = 100
# Accounts start as missing keys, which count as 0.
FLOOR = -100
LATE_REPEAT_PROBABILITY = 0.2
MAX_ATTEMPT_COUNT = 20


async def scan_prefix(session: Session, prefix: str, page_size: int) -> None:
    await session.begin_transaction("READONLY")
    cursor = "0"
    while True:
        page = await session.send_with_token("TXN.SCAN", prefix, cursor, "COUNT", str(page_size))
        if page.error or page.reply[0] == "0":
            break
        cursor = page.reply[0]
    await session.send_with_token("TXN.COMMIT")


async def read_balance(session: Session, command_name: str, key: str) -> int:
    """Returns 0 after an error, which must make the server refuse the transaction's commit."""
    step = await session.send_with_token(command_name, key)
    return 0 if step.error else int(step.reply[0] or 0)


class LedgerWorkload:
    def __init__(self, recorder: Recorder) -> None:
        self.prefix = f"{recorder.prefix}ledger:"
        self._recorder = recorder
        self._payment_count = 0

    async def run_payments(self) -> None:
        while self._recorder.is_running():
            ledger, index = divmod(self._payment_count, PAYMENTS_PER_LEDGER)
            source, target = random.sample(range(ACCOUNT_COUNT), 2)
            self._payment_count += 1
            payment = {
                "ledger": ledger,
                "record": f"r{index}",
                "source": f"a{source}",
                "target": f"a{target}",
                "amount": random.randint(1, 80),
            }
            sender_count = random.choice([1, 1, 1, 2])
            await asyncio.gather(*(self._retry_payment(payment) for _ in range(sender_count)))
            if random.random() < LATE_REPEAT_PROBABILITY:
                await self._retry_payment(payment)
            await asyncio.sleep(0.02)

    async def run_snapshots(self) -> None:
        while self._recorder.is_running():
            ledger = self._get_current_ledger()
            keys = self._list_keys(ledger)
            kind = random.choice(["mget", "readonly"])
            async with self._recorder.open_session(kind, ledger=ledger) as session:
                if kind == "mget":
                    await session.send_commands(["MGET", *keys])
                else:
                    await session.begin_transaction("READONLY")
                    await session.send_with_token("TXN.GET", *keys[ACCOUNT_COUNT:])
                    # The long delay keeps some snapshots open across a failover.
                    await asyncio.sleep(1.5 if random.random() < 0.2 else 0.01)
                    await session.send_with_token("TXN.GET", *keys[:ACCOUNT_COUNT])
                    await session.send_with_token("TXN.COMMIT")
            await asyncio.sleep(0.05)

    async def run_scans(self) -> None:
        while self._recorder.is_running():
            ledger = self._get_current_ledger()
            async with self._recorder.open_session("scan", ledger=ledger) as session:
                await scan_prefix(session, f"{self.prefix}{ledger}:", page_size=10)
            await asyncio.sleep(1)

    async def read_final_state(self) -> None:
        deadline_s = self._recorder.get_time_s() + FINAL_READ_TIMEOUT_S
        for ledger in range(self._get_current_ledger() + 1):
            while self._recorder.get_time_s() < deadline_s:
                async with self._recorder.open_session("final", ledger=ledger) as session:
                    await session.begin_transaction()
                    await session.send_with_token("TXN.GETFORUPDATE", *self._list_keys(ledger))
                    await session.send_with_token("TXN.COMMIT")
                if session.attempt.is_acknowledged:
                    break
                await asyncio.sleep(0.1)

    def _get_current_ledger(self) -> int:
        return max(0, self._payment_count - 1) // PAYMENTS_PER_LEDGER

    def _list_keys(self, ledger: int) -> list[str]:
        accounts = [f"a{index}" for index in range(ACCOUNT_COUNT)]
        records = [f"r{index}" for index in range(PAYMENTS_PER_LEDGER)]
        return [f"{self.prefix}{ledger}:{name}" for name in accounts + records]

    async def _retry_payment(self, payment: dict[str, Any]) -> None:
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            async with self._recorder.open_session("payment", **payment) as session:
                await self._send_payment(session, payment)
            is_decided = session.attempt.code in ("", "DUPLICATE", "CONDITION_FAILED")
            if is_decided or not self._recorder.is_running():
                return
            await asyncio.sleep(0.01 * attempt_index)

    async def _send_payment(self, session: Session, payment: dict[str, Any]) -> None:
        ledger, amount = payment["ledger"], payment["amount"]
        source, target, record = (
            f"{self.prefix}{ledger}:{payment[name]}" for name in ("source", "target", "record")
        )
        idempotency_key = f"{self._recorder.prefix}once:{ledger}:{payment['record']}"
        digest = f"{payment['source']}:{payment['target']}:{amount}"
        await session.begin_transaction("IDEMPOTENCY", idempotency_key, "DIGEST", digest)
        debit = ["ADDMIN", source, str(-amount), str(FLOOR)]
        credit = ["ADD", target, str(amount)]
        if random.random() < 0.4:
            # Unordered locks and upgrades of shared locks cause real deadlocks.
            read = random.choice(["TXN.GETFORUPDATE", "TXN.GET"])
            source_balance = await read_balance(session, read, source)
            target_balance = await read_balance(session, read, target)
            credit = ["SET", target, str(target_balance + amount)]
            if source_balance - amount >= FLOOR:
                debit = ["SET", source, str(source_balance - amount)]
        # Disconnecting during one commit in ten gives unknown outcomes without any fault.
        timeout_s = random.uniform(0, 0.004) if random.random() < 0.1 else REPLY_TIMEOUT_S
        write_record = ["SET", record, session.attempt.label]
        await session.send_with_token(
            "TXN.COMMIT", *debit, *credit, *write_record, timeout_s=timeout_s
        )
