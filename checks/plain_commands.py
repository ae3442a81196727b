"""Sends pipelines of plain commands to hot keys, and checks that they are linearizable.

A server commits conflicting plain writes in groups. So all clients send at the same instants, to
the same two servers. The keys change every epoch, which bounds the unknown outcomes of one key.
"""

import asyncio
import random
from dataclasses import dataclass
from itertools import pairwise

from .history import UNKNOWN_CODES, Attempt, Step, group_attempts
from .recorder import FINAL_READ_TIMEOUT_S, Recorder
from .report import Report, Rule

PLAIN_CLIENT_COUNT = 6
EPOCH_S = 1
SEND_INTERVAL_S = 0.1
# Client i adds DIGIT_BASE**i, so a counter's value shows how many adds of each client it contains.
DIGIT_BASE = 1000
UNREACHABLE_FLOOR = DIGIT_BASE**PLAIN_CLIENT_COUNT


@dataclass(slots=True)
class Operation:
    """The command at `index` in the pipeline of attempt `label`."""

    label: str
    index: int
    step: Step

    def is_before(self, other: "Operation") -> bool:
        """Returns whether this command succeeded and must have taken effect before `other`."""
        if self.step.error:
            return False
        if self.label == other.label:
            return self.index < other.index
        return self.step.received_s < other.step.sent_s

    def may_be_visible_to(self, read: "Operation") -> bool:
        return self.step.code in ("", *UNKNOWN_CODES) and not read.is_before(self)


def list_reads(recorder: Recorder, epoch: int) -> list[list[str]]:
    """Returns the reads of a counter, a register, and a register that spans two keys."""
    prefix = f"{recorder.prefix}plain:{epoch}:"
    return [
        ["GET", f"{prefix}counter"],
        ["GET", f"{prefix}register"],
        ["MGET", f"{prefix}first", f"{prefix}second"],
    ]


def choose_command(read: list[str], client_index: int, value: str, is_mixed: bool) -> list[str]:
    """Unless `is_mixed`, returns one kind of write for `read`, so that a pipeline is one batch."""
    key = read[1]
    if is_mixed and random.random() < 0.25:
        return read
    if read[0] == "MGET":
        return ["MSET", key, value, read[2], value]
    if not key.endswith("counter"):
        return ["SET", key, value]
    delta = str(DIGIT_BASE**client_index)
    if is_mixed and random.random() < 0.1:
        return ["ADD", key, f"-{delta}", "MIN", str(UNREACHABLE_FLOOR)]
    return ["ADD" if is_mixed and random.random() < 0.25 else "INCRBY", key, delta]


async def run_plain_commands(recorder: Recorder, client_index: int) -> None:
    while recorder.is_running():
        time_s = recorder.get_time_s()
        epoch = int(time_s / EPOCH_S)
        reads = list_reads(recorder, epoch)
        interval_index = int(time_s / SEND_INTERVAL_S)
        read, is_mixed = reads[interval_index % len(reads)], interval_index % 2 == 0
        server = recorder.servers[(epoch + client_index % 2) % len(recorder.servers)]
        async with recorder.open_session("plain", server, hot_key=read[1]) as session:
            values = [f"{session.attempt.label}.{i}" for i in range(random.choice([1, 1, 3, 6]))]
            commands = [choose_command(read, client_index, value, is_mixed) for value in values]
            await session.send_commands(*commands, read)
        await asyncio.sleep(SEND_INTERVAL_S - recorder.get_time_s() % SEND_INTERVAL_S)


async def read_final_hot_keys(recorder: Recorder, duration_s: float) -> None:
    deadline_s = recorder.get_time_s() + FINAL_READ_TIMEOUT_S
    for epoch in range(int(duration_s / EPOCH_S) + 1):
        for read in list_reads(recorder, epoch):
            while recorder.get_time_s() < deadline_s:
                async with recorder.open_session("plain_final", hot_key=read[1]) as session:
                    await session.send_commands(read)
                if not session.attempt.code:
                    break
                await asyncio.sleep(0.1)


def check_plain_commands(history: list[Attempt], report: Report) -> None:
    for key, attempts in group_attempts(history, "hot_key").items():
        has_final_read = any(a.kind == "plain_final" and not a.code for a in attempts)
        report.add_case(Rule.RECOVERED, has_final_read, key)
        operations = [Operation(a.label, i, s) for a in attempts for i, s in enumerate(a.steps)]
        if key.endswith("counter"):
            check_counter(operations, report)
        else:
            check_register(operations, report)


def split_digits(value: int) -> list[int]:
    return [value // DIGIT_BASE**index % DIGIT_BASE for index in range(PLAIN_CLIENT_COUNT)]


def check_counter(operations: list[Operation], report: Report) -> None:
    adds_by_client = [
        [add for add in operations if add.step.command[2:] == [str(DIGIT_BASE**index)]]
        for index in range(PLAIN_CLIENT_COUNT)
    ]
    for add in operations:
        if "MIN" in add.step.command:
            report.add_case(Rule.COUNTER, bool(add.step.error), f"{add} crossed its floor")
    reads = [o for o in operations if o.step.name in ("GET", "INCRBY") and not o.step.error]
    # Among equal values, the INCRBY that produced the value comes first.
    reads.sort(key=lambda read: (int(read.step.reply or 0), read.step.name == "GET"))
    values = [int(read.step.reply or 0) for read in reads]
    for read, (previous_value, value) in zip(reads, pairwise([0, *values]), strict=True):
        is_valid = not any(v < value and read.is_before(r) for r, v in zip(reads, values))
        digits = zip(adds_by_client, split_digits(previous_value), split_digits(value), strict=True)
        for adds, previous_count, count in digits:
            own_count = sum(add is read for add in adds)
            minimum = own_count + max(previous_count, sum(add.is_before(read) for add in adds))
            is_valid &= minimum <= count <= sum(add.may_be_visible_to(read) for add in adds)
        report.add_case(Rule.COUNTER, is_valid, f"{read}; the next lower value is {previous_value}")


def check_register(operations: list[Operation], report: Report) -> None:
    writes = {o.step.command[2]: o for o in operations if "SET" in o.step.name}
    for read in operations:
        if "GET" not in read.step.name or read.step.error:
            continue
        values = read.step.reply if read.step.name == "MGET" else [read.step.reply]
        earlier_writes = [write for write in writes.values() if write.is_before(read)]
        if source := writes.get(values[0]):
            is_overwritten = any(source.is_before(write) for write in earlier_writes)
            is_current = source.may_be_visible_to(read) and not is_overwritten
        else:
            is_current = values[0] is None and not earlier_writes
        report.add_case(Rule.REGISTER, is_current and len(set(values)) == 1, str(read))
