"""Sends each commit several times, to any servers, and compares all replies with the final state.

A request adds 1 to two private keys, so their final values count its applications.
"""

import asyncio
import random

from .history import UNKNOWN_CODES, Attempt, Step, group_attempts
from .recorder import FINAL_READ_TIMEOUT_S, REPLY_TIMEOUT_S, Recorder
from .report import Report, Rule

FINAL_READ_REQUEST_COUNT = 50
LIFETIME_MS = 300
# Without a fault, a record with that lifetime as its PXAT is gone by then.
LATE_COPY_DELAY_S = 1.1


class ResendWorkload:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._request_ids: list[int] = []

    async def run_requests(self) -> None:
        while self._recorder.is_running():
            request_id = self._recorder.allocate_id()
            self._request_ids.append(request_id)
            senders = [self._resend_commit, self._resend_exec, self._repeat_decline]
            await random.choice(senders)(request_id)
            await asyncio.sleep(0.05)

    async def run_expiring_requests(self) -> None:
        """Sends one copy with a short record TTL, or copies with short timeouts behind a lock."""
        while self._recorder.is_running():
            request_id = self._recorder.allocate_id()
            self._request_ids.append(request_id)
            execute = ["TXN.EXEC", f"{self._recorder.prefix}resend:{request_id}"]
            adds = self._list_adds(request_id)
            if random.random() < 0.7:
                ttl_ms = random.choice(["1", "1000", "3000"])
                await self._send_copy(request_id, [*execute, "PX", ttl_ms, *adds])
            else:
                commands = [[*execute, "EX", "600", "TIMEOUT", ms, *adds] for ms in ("50", "5000")]
                await self._send_behind_lock(request_id, commands)
            await asyncio.sleep(0.05)

    async def run_late_requests(self) -> None:
        """Sends a copy after the lifetime of its record, as a slow network would."""
        while self._recorder.is_running():
            async with self._recorder.open_session("time") as session:
                step = await session.send_commands(["TIME"])
            if step.error:
                await asyncio.sleep(0.05)
                continue
            request_id = self._recorder.allocate_id()
            self._request_ids.append(request_id)
            expiry_ms = int(step.reply[0]) * 1000 + int(step.reply[1]) // 1000 + LIFETIME_MS
            lifetime = random.choice([["PXAT", str(expiry_ms)]] * 2 + [["PX", str(LIFETIME_MS)]])
            is_interactive = random.random() < 0.4
            has_timely_copy = "PX" in lifetime or random.random() < 0.7
            if has_timely_copy:
                await self._send_request(request_id, "timely_copy", lifetime, is_interactive)
            await asyncio.sleep(LATE_COPY_DELAY_S)
            await self._send_request(request_id, "late_copy", lifetime, is_interactive)

    async def read_final_state(self) -> None:
        """Also locks the gate keys, so that a lock that a TXN.EXEC has leaked fails the check."""
        deadline_s = self._recorder.get_time_s() + FINAL_READ_TIMEOUT_S
        for start in range(0, len(self._request_ids), FINAL_READ_REQUEST_COUNT):
            request_ids = self._request_ids[start : start + FINAL_READ_REQUEST_COUNT]
            keys = [key for request_id in request_ids for key in self._list_keys(request_id)]
            keys += map(self._get_gate_key, request_ids)
            while self._recorder.get_time_s() < deadline_s:
                async with self._recorder.open_session("resend_final") as session:
                    await session.begin_transaction()
                    await session.send_with_token("TXN.GETFORUPDATE", *keys)
                    await session.send_with_token("TXN.COMMIT")
                if session.attempt.is_acknowledged:
                    break
                await asyncio.sleep(0.1)

    def _list_keys(self, request_id: int) -> list[str]:
        return [f"{self._recorder.prefix}resend:{request_id}:{index}" for index in range(2)]

    def _get_gate_key(self, request_id: int) -> str:
        return f"{self._recorder.prefix}resend:{request_id}:gate"

    def _list_adds(self, request_id: int) -> list[str]:
        return [word for key in self._list_keys(request_id) for word in ("ADD", key, "1")]

    async def _resend_commit(self, request_id: int) -> None:
        """A rollback or the deadline sometimes races with the commits."""
        first_key, second_key = self._list_keys(request_id)
        options = ["TIMEOUT", str(random.randint(5, 60))] if random.random() < 0.3 else []
        async with self._recorder.open_session("resend_begin") as session:
            begin = await session.begin_transaction(*options, "GETFORUPDATE", first_key)
        if begin.error:
            return
        token = begin.reply[0]
        async with self._recorder.open_session("resend_read") as session:
            await session.send_commands(["TXN.GETFORUPDATE", token, second_key])
        commit = ["TXN.COMMIT", token, *self._list_adds(request_id)]
        commands = [commit, commit] + [["TXN.ROLLBACK", token]] * (random.random() < 0.3)
        await asyncio.gather(*(self._send_copy(request_id, command) for command in commands))
        await asyncio.sleep(random.choice([0, 0, 0, 1]))
        await self._send_copy(request_id, commit)

    async def _resend_exec(self, request_id: int) -> None:
        """The condition becomes false while the copies run, and true again before the last one."""
        key = f"{self._recorder.prefix}resend:{request_id}"
        gate = self._get_gate_key(request_id)
        execute = ["TXN.EXEC", key, "IFABSENT", gate, *self._list_adds(request_id)]
        commands = [execute, execute, ["SET", gate, "closed"]]
        await asyncio.gather(*(self._send_copy(request_id, command) for command in commands))
        await self._send_copy(request_id, ["DEL", gate])
        if (await self._send_copy(request_id, execute)).code in ("", "CONDITION_FAILED"):
            async with self._recorder.open_session("mismatch") as session:
                await session.send_commands([*execute[:-1], "2"])

    async def _send_request(
        self, request_id: int, kind: str, lifetime: list[str], is_interactive: bool
    ) -> None:
        record_key = f"{self._recorder.prefix}resend:{request_id}"
        adds = self._list_adds(request_id)
        key = self._list_keys(request_id)[0]
        async with self._recorder.open_session(kind, repeated_key=key) as session:
            if is_interactive:
                await session.begin_transaction("IDEMPOTENCY", record_key, *lifetime)
                await session.send_with_token("TXN.COMMIT", *adds)
            else:
                await session.send_commands(["TXN.EXEC", record_key, *lifetime, *adds])

    async def _repeat_decline(self, request_id: int) -> None:
        """The repeat has no reason to be declined, other than the first copy's record."""
        record_key = f"{self._recorder.prefix}resend:{request_id}"
        commit = ["TXN.COMMIT", "IFEXISTS", self._get_gate_key(request_id)]
        end = random.choice([["TXN.DECLINE"], [*commit, *self._list_adds(request_id)]])
        key = self._list_keys(request_id)[0]
        async with self._recorder.open_session("decline", repeated_key=key) as session:
            await session.begin_transaction("IDEMPOTENCY", record_key)
            await session.send_with_token(*end)
        await self._send_request(request_id, "decline_repeat", [], is_interactive=True)

    async def _send_behind_lock(self, request_id: int, commands: list[list[str]]) -> None:
        async with self._recorder.open_session("resend_holder") as session:
            await session.begin_transaction("GETFORUPDATE", self._list_keys(request_id)[0])
            copies = asyncio.gather(*(self._send_copy(request_id, command) for command in commands))
            await asyncio.sleep(0.4)
            await session.send_with_token("TXN.COMMIT")
        await copies

    async def _send_copy(self, request_id: int, command: list[str]) -> Step:
        await asyncio.sleep(random.uniform(0, 0.005))
        timeout_s = random.uniform(0, 0.01) if random.random() < 0.3 else REPLY_TIMEOUT_S
        key = self._list_keys(request_id)[0]
        async with self._recorder.open_session("resend", resent_key=key) as session:
            return await session.send_commands(command, timeout_s=timeout_s)


def list_claimed_values(step: Step) -> set[str | None]:
    """Returns the final values of the request's keys that the reply of `step` allows."""
    # Unlike step.code, the reply's first word describes every copy.
    is_unknown = step.error.partition(" ")[0] in UNKNOWN_CODES
    if step.name not in ("TXN.COMMIT", "TXN.EXEC") or is_unknown:
        return {None, "1"}
    return {None} if step.error else {"1"}


def check_resends(history: list[Attempt], report: Report) -> None:
    final_values: dict[str, str | None] = {}
    for attempt in history:
        if attempt.kind == "resend_final" and attempt.is_acknowledged:
            final_values.update(attempt.steps[1].list_reads())
        elif attempt.kind == "mismatch" and attempt.code in (
            "",
            "CONDITION_FAILED",
            "IDEMPOTENCY_MISMATCH",
        ):
            is_refused = attempt.code == "IDEMPOTENCY_MISMATCH"
            report.add_case(Rule.MISMATCH, is_refused, f"{attempt.label}: {attempt.steps[0]}")
    for key, copies in group_attempts(history, "resent_key").items():
        steps = [copy.steps[0] for copy in copies]
        values = [final_values.get(key[:-1] + index, "unread") for index in "01"]
        is_truthful = all(values[0] in list_claimed_values(step) for step in steps)
        replies = [(step.name, step.sent_s, step.error[:80] or "OK") for step in steps]
        description = f"{key} ends as {values} after {replies}"
        report.add_case(Rule.RESEND, is_truthful and values[0] == values[1], description)
    for key, copies in group_attempts(history, "repeated_key").items():
        check_repeats(copies, [final_values.get(key[:-1] + i, "unread") for i in "01"], report)


def check_repeats(copies: list[Attempt], values: list[str | None], report: Report) -> None:
    """Checks a late copy or the repeat of a decline, which ends `copies`, against `values`."""
    first, last = copies[0], copies[-1]
    description = f"{values} after {[(copy.label, copy.steps) for copy in copies]}"
    if last.kind == "late_copy":
        has_committed = any(copy.code in ("", "DUPLICATE") for copy in copies)
        valid_copies = [c for c in copies if c.kind == "timely_copy" or "PX" in c.steps[0].command]
        may_commit = any(copy.code in ("", *UNKNOWN_CODES) for copy in valid_copies)
        allowed_values: set[str | None] = {"1"} if may_commit else set()
        allowed_values |= set() if has_committed else {None}
        is_once = values[0] == values[1] and values[0] in allowed_values
        report.add_case(Rule.LATE_COPY, is_once, description)
    elif first.code in ("", "CONDITION_FAILED"):
        is_final = values == [None, None] and last.steps[0].code not in ("", "DUPLICATE")
        report.add_case(Rule.FINAL_DECLINE, is_final, description)
