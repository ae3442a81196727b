"""Measures what an idle server uses, and compares clusters of different sizes."""

import asyncio
import os
import time
from contextlib import suppress
from pathlib import Path
from statistics import median

from ..report import Report
from .cluster import Cluster, Server
from .events import EventsByKind
from .rules import FleetRule

# The first size is the baseline. With fewer than 9 servers, a server has too few possible peers.
UNUSED_CLUSTER_SIZES = (9, 24)
MEASUREMENT_S = 5
# Proportional growth would give 2.7 for the unused cluster, and 2 for the grown one.
MAX_RATIO_BY_ORIGIN = {"unused": 1.25, "grown": 1.5}
RULES_BY_QUANTITY = {
    "messages_per_s": FleetRule.IDLE_MESSAGES,
    "placement_messages_per_s": FleetRule.IDLE_MAP_UPDATES,
    "thread_count": FleetRule.IDLE_THREADS,
    "connection_count": FleetRule.CONNECTIONS,
}
TCP_ESTABLISHED = "01"


def count_connections(process_directory: Path) -> int:
    descriptors = set()
    for path in (process_directory / "fd").iterdir():
        with suppress(FileNotFoundError):
            descriptors.add(os.readlink(path))
    rows = [
        line.split()
        for table in (process_directory / "net").glob("tcp*")
        for line in table.read_text().splitlines()[1:]
    ]
    return len(descriptors & {f"socket:[{row[9]}]" for row in rows if row[3] == TCP_ESTABLISHED})


async def measure_rate(server: Server, prefix: str) -> float:
    first_count = await server.fetch_metric(prefix)
    started_s = time.monotonic()
    await asyncio.sleep(MEASUREMENT_S)
    return (await server.fetch_metric(prefix) - first_count) / (time.monotonic() - started_s)


async def record_idle_usage(cluster: Cluster, origin: str, delay_s: float) -> None:
    await asyncio.sleep(delay_s)
    servers = cluster.list_available()
    directories = [Path(f"/proc/{server.process.pid}") for server in servers if server.process]
    thread_counts = [len(os.listdir(directory / "task")) for directory in directories]
    connection_counts = [count_connections(directory) for directory in directories]
    total_rates, placement_rates = await asyncio.gather(
        *(
            asyncio.gather(*(measure_rate(server, prefix) for server in servers))
            for prefix in ("messages_sent_total", 'messages_sent_total{family="placement"')
        )
    )
    cluster.log.add_event(
        "idle",
        origin=origin,
        messages_per_s=total_rates,
        placement_messages_per_s=placement_rates,
        thread_count=thread_counts,
        connection_count=connection_counts,
    )


def check_idle_usage(events: EventsByKind, report: Report) -> None:
    """Compares medians, because the placement leader answers every server."""
    baseline = events["idle"][0]
    for quantity, rule in RULES_BY_QUANTITY.items():
        for event in events["idle"]:
            values, origin = event[quantity], event["origin"]
            description = (
                f"{quantity} of {len(values)} servers, {origin}: "
                f"median {median(values):.1f}, maximum {max(values):.1f}"
            )
            report.notes.append(description)
            # In the grown cluster, transactions have needed a connection to every server.
            if event is baseline or (rule is FleetRule.CONNECTIONS and origin == "grown"):
                continue
            limit = MAX_RATIO_BY_ORIGIN[origin] * median(baseline[quantity])
            report.add_case(rule, 0 < median(values) <= limit, f"{description}, limit {limit:.1f}")
