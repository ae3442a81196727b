"""Compares hot counters, which the store stripes and merges, with a model of a plain key.

One client owns each counter, and resends every command until it has the outcome, so the expected
reply is always known. Each write also goes to a mirror key, which is too long to be striped. Reads
that are concurrent with the writes must find both keys equal.
"""

import asyncio
import random
from typing import Any

from .history import Attempt, group_attempts
from .ledger_workload import scan_prefix
from .recorder import FINAL_READ_TIMEOUT_S, Recorder
from .report import Report, Rule

COUNTER_COUNT = 2
MIRROR_SUFFIX = ":" + "m" * 256
# Striping needs 4 adds per read and shard, and a counter is merged below a third of that.
BURST_ADDER_COUNT = 8
BURST_ADDS_PER_ADDER = 80
ADD_INTERVAL_S = 0.015
OPERATION_COUNTS = (1, 2, 4, 16)
MAX_INT64 = 2**63 - 1
SHORT_TTL_MS = 300
DECLINED = "CONDITION_FAILED"
READ_METHODS = ("MGET", "READONLY", "TXN.GET", "TXN.GETFORUPDATE", "TXN.SCAN")


class CounterWorkload:
    def __init__(self, recorder: Recorder, index: int) -> None:
        self._recorder = recorder
        self._key = f"{recorder.prefix}counter:{index}"
        self._mirror = self._key + MIRROR_SUFFIX
        self._value: int | None = None

    async def run_rounds(self) -> None:
        while self._recorder.is_running():
            await self._run_burst()
            for _ in range(random.choice(OPERATION_COUNTS)):
                await self._run_operation()
                await self._read_keys(random.choice(READ_METHODS), expected_value=self._value)
                await asyncio.gather(*(self._add(random.randint(0, 99)) for _ in range(4)))

    async def _run_burst(self) -> None:
        async def run_adder() -> None:
            for _ in range(BURST_ADDS_PER_ADDER):
                await self._add(random.choice([0, 1, 7, 99, 2**36]))
                await asyncio.sleep(ADD_INTERVAL_S)

        async def run_reader() -> None:
            await asyncio.sleep(random.uniform(0, BURST_ADDS_PER_ADDER * ADD_INTERVAL_S))
            await self._read_keys(random.choice(READ_METHODS))

        async def run_debit() -> None:
            await asyncio.sleep(random.uniform(0, BURST_ADDS_PER_ADDER * ADD_INTERVAL_S))
            await self._add(-(self._value or 0), floor=0)

        adders = [run_adder() for _ in range(BURST_ADDER_COUNT)]
        await asyncio.gather(*adders, run_reader(), run_debit())

    async def _run_operation(self) -> None:
        key, value = self._key, self._value or 0
        match random.randrange(11):
            case 0:
                await self._add(-value, floor=0)
            case 1:
                await self._execute(["ADDMIN", key, str(-value - 1), "0"], DECLINED)
            case 2:
                await self._add(-value - 1000)
            case 3:
                await self._put(random.randint(-5, 10**6))
            case 4:
                await self._put(None, "IFEXISTS", key)
            case 5:
                await self._put(value // 2, "IFEQ", key, str(value))
            case 6:
                condition = random.choice([["IFEQ", key, str(value - 1)], ["IFABSENT", key]])
                await self._execute([*condition, "DEL", key], DECLINED)
            case 7:
                await self._put(MAX_INT64 - 1)
                await self._add(1)
                await self._execute(["ADD", key, "1"], DECLINED)
                await self._put(0)
            case 8:
                await self._execute(self._write_both("SET", "text"))
                await self._execute(["ADD", key, "1"], DECLINED)
                await self._put(None)
            case 9:
                await self._expire_keys()
            case 10:
                # The order of a put and concurrent adds is unknown, but the same on both keys.
                await asyncio.gather(self._add(3), self._put(100), self._add(5))
                await self._read_keys("MGET")
                await self._put(0)

    async def _expire_keys(self) -> None:
        await self._execute(self._write_both("PSETEX", str(SHORT_TTL_MS), "5"))
        deadline_s = self._recorder.get_time_s() + FINAL_READ_TIMEOUT_S
        while self._recorder.get_time_s() < deadline_s:
            await asyncio.sleep(SHORT_TTL_MS / 1000)
            async with self._recorder.open_session("counter_expiry") as session:
                step = await session.send_commands(["MGET", self._key, self._mirror])
            if step.reply == [None, None]:
                break
        self._value = None

    async def _add(self, delta: int, floor: int | None = None) -> None:
        operation = ["ADD", str(delta)] if floor is None else ["ADDMIN", str(delta), str(floor)]
        await self._execute(self._write_both(*operation))
        self._value = (self._value or 0) + delta

    async def _put(self, value: int | None, *condition: str) -> None:
        """Deletes the keys if `value` is None."""
        operation = ["DEL"] if value is None else ["SET", str(value)]
        await self._execute([*condition, *self._write_both(*operation)])
        self._value = value

    def _write_both(self, name: str, *arguments: str) -> list[str]:
        return [name, self._key, *arguments, name, self._mirror, *arguments]

    async def _execute(self, operations: list[str], expected_code: str = "") -> None:
        record_key = f"{self._recorder.prefix}exec:{self._recorder.allocate_id()}"
        deadline_s = self._recorder.duration_s + FINAL_READ_TIMEOUT_S
        while self._recorder.get_time_s() < deadline_s:
            async with self._recorder.open_session(
                "counter_write", expected_code=expected_code
            ) as session:
                step = await session.send_commands(["TXN.EXEC", record_key, *operations])
            if step.code in ("", DECLINED):
                return
            await asyncio.sleep(0.05)
        raise TimeoutError(f"TXN.EXEC {record_key} has no outcome: {step.error}")

    async def _read_keys(self, method: str, **parameters: Any) -> None:
        keys = [self._key, self._mirror]
        async with self._recorder.open_session(
            "counter_read", is_shared_key=True, **parameters
        ) as session:
            if method == "MGET":
                await session.send_commands([method, *keys])
            elif method == "TXN.SCAN":
                await scan_prefix(session, self._key, page_size=1)
            else:
                is_readonly = method == "READONLY"
                await session.begin_transaction(*([method] if is_readonly else []))
                await session.send_with_token("TXN.GET" if is_readonly else method, *keys)
                await session.send_with_token("TXN.COMMIT")


def check_counters(history: list[Attempt], report: Report) -> None:
    for expected_code, writes in group_attempts(history, "expected_code").items():
        for write in writes:
            if write.code in ("", DECLINED):
                description = f"{write.label}: {write.steps[0]}".replace(MIRROR_SUFFIX, ":m")
                report.add_case(Rule.STRIPED, write.code == expected_code, description)
    for read in history:
        if read.kind in ("counter_read", "counter_backup") and not read.code:
            check_counter_read(read, report)


def check_counter_read(read: Attempt, report: Report) -> None:
    entries = [entry for step in read.steps for entry in step.list_reads()]
    values = {key: value for key, value in entries if value is not None}
    description = f"{read.label} at {read.started_s} s: {entries}, {read.parameters}"
    description = description.replace(MIRROR_SUFFIX, ":m")
    # A key can expire before its mirror, and only a backup can see that moment.
    is_expiring = read.kind == "counter_backup" and list(values.values()).count("5") % 2 == 1
    keys = {key.removesuffix(MIRROR_SUFFIX) for key in values}
    is_equal = all(values.get(key) == values.get(key + MIRROR_SUFFIX) for key in keys)
    is_unique = len(dict(entries)) == len(entries)
    report.add_case(Rule.MIRRORED, (is_equal or is_expiring) and is_unique, description)
    if "expected_value" in read.parameters:
        expected = read.parameters["expected_value"]
        expected_values = [] if expected is None else [str(expected)] * 2
        report.add_case(Rule.STRIPED, list(values.values()) == expected_values, description)
