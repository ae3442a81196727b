"""Payments on known slots, and the rules that say when payments must commit."""

import asyncio
import json
import random
from bisect import bisect_right

from ..history import Attempt, group_attempts
from ..recorder import Recorder
from ..report import Report
from .cluster import Cluster
from .events import PLACEMENT_GROUP_ID, EventsByKind, JsonObject
from .rules import FleetRule

PAYMENT_INTERVAL_S = 0.05
PAYMENT_TIMEOUT_S = 5
RETRY_DELAY_S = 0.1
WINDOW_S = 5
# A share of all arrivals. 6% of them are reads, so this requires about 96% of the payments.
MIN_COMMITTED_SHARE = 0.9


def compute_slot(key: str) -> int:
    """Returns the slot of a key without a hash tag: 16 bits of its multiplied CRC-32C."""
    checksum = 0xFFFFFFFF
    for byte in key.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return ((checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 >> 48) & 0xFFFF


def contains_key(group: JsonObject, key: str) -> bool:
    return bool(group["first_slot"] <= compute_slot(key) < group["end_slot"])


async def run_private_payments(recorder: Recorder, cluster: Cluster) -> None:
    """Arrivals are open-loop. Each payment has two keys of its own, so it waits for no lock."""
    async with asyncio.TaskGroup() as tasks:
        while recorder.is_running():
            if servers := cluster.list_available():
                tasks.create_task(retry_payment(recorder, random.choice(servers).address))
            await asyncio.sleep(PAYMENT_INTERVAL_S)


async def retry_payment(recorder: Recorder, address: str) -> None:
    """Retries on the same server, so that one coordinator with a stale map is noticed."""
    payment_id = recorder.allocate_id()
    keys = [f"{recorder.prefix}private:{payment_id}:{index}" for index in range(2)]
    deadline_s = recorder.get_time_s() + PAYMENT_TIMEOUT_S
    while recorder.get_time_s() < deadline_s:
        async with recorder.open_session(
            "private_payment", address, private_payment=payment_id, keys=keys
        ) as session:
            await session.begin_transaction()
            await session.send_with_token("TXN.GETFORUPDATE", keys[0])
            await session.send_with_token("TXN.COMMIT", "SET", keys[0], "-1", "ADD", keys[1], "1")
        if session.attempt.is_acknowledged:
            return
        await asyncio.sleep(RETRY_DELAY_S)


def get_latest_event(events: list[JsonObject], time_s: float) -> JsonObject:
    return events[bisect_right(events, time_s, key=lambda event: event["time_s"]) - 1]


def list_groups_without_majority(events: EventsByKind, time_s: float) -> list[JsonObject]:
    absent_ids = set(get_latest_event(events["availability"], time_s)["absent_ids"])
    return [
        group
        for group in get_latest_event(events["status"], time_s)["shards"]
        if 2 * len(absent_ids.intersection(group["replicas"])) >= len(group["replicas"])
    ]


def overlaps_recovery(events: EventsByKind, start_s: float, end_s: float) -> bool:
    return any(
        event["recovery_s"] and start_s - event["recovery_s"] < event["time_s"] < end_s
        for event in events["availability"]
    )


def check_private_payments(events: EventsByKind, history: list[Attempt], report: Report) -> None:
    origin_s = events["load"][0]["origin_s"]
    for attempts in group_attempts(history, "private_payment").values():
        first, last = attempts[0], attempts[-1]
        start_s = origin_s + first.started_s
        duration_s = last.ended_s - first.started_s
        groups = list_groups_without_majority(events, start_s)
        if overlaps_recovery(events, start_s, start_s + min(duration_s, PAYMENT_TIMEOUT_S)) or any(
            contains_key(group, key) for group in groups for key in first.parameters["keys"]
        ):
            continue
        is_placement_down = any(group["id"] == PLACEMENT_GROUP_ID for group in groups)
        report.add_case(
            FleetRule.PLACEMENT_DOWN if is_placement_down else FleetRule.AVAILABLE,
            last.is_acknowledged and duration_s <= PAYMENT_TIMEOUT_S,
            f"{first.label} at {first.started_s:.1f} s on {first.server}: {first.failed_step}",
        )


def check_throughput(events: EventsByKind, report: Report) -> None:
    origin_s = events["load"][0]["origin_s"]
    for result in events["audit"]:
        report.add_case(FleetRule.AUDIT, result["exit_code"] == 0, result["command"])
        if not result["command"].startswith("bench") or not result["output"]:
            continue
        bench = json.loads(result["output"].splitlines()[-1])
        totals = {name: bench[name] for name in ("committed", "failures", "p50_ms", "p99_ms")}
        report.notes.append(f"benchmark: {totals}")
        for index in range(len(bench["timeline"]) - WINDOW_S + 1):
            window = bench["timeline"][index : index + WINDOW_S]
            start_s = bench["start_epoch_ms"] / 1000 + window[0]["second"]
            is_recovering = overlaps_recovery(events, start_s, start_s + WINDOW_S)
            if is_recovering or list_groups_without_majority(events, start_s):
                continue
            offered_count = sum(second["offered"] for second in window)
            committed_count = sum(second["committed"] for second in window)
            report.add_case(
                FleetRule.THROUGHPUT,
                committed_count >= MIN_COMMITTED_SHARE * offered_count,
                f"from {start_s - origin_s:.1f} s: {committed_count} of {offered_count}",
            )
