"""Runs the phases in order while the clients record."""

import asyncio
import gzip
import random
import subprocess
import sys
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from pathlib import Path

from ..recorder import Recorder
from ..suite import record_history
from . import fault_phases, membership_phases
from .cluster import Cluster
from .events import EventLog
from .idle import UNUSED_CLUSTER_SIZES, record_idle_usage
from .payments import run_private_payments

EVENTS_FILE = "events.jsonl"
HISTORY_FILE = "history.gz"
SEED = 1
INITIAL_SERVER_COUNT = 3
LOAD_S = 600
STATUS_INTERVAL_S = 3
# A phase starts at its second of the recording, or when the previous one ends if that is later.
Phase = tuple[int, Callable[[Cluster, Recorder], Awaitable[None]]]
PHASES: tuple[Phase, ...] = (
    (5, membership_phases.request_unsafe_removals),
    (12, membership_phases.grow_cluster),
    (143, membership_phases.load_colocated_shards),
    (192, membership_phases.drain_server),
    (207, membership_phases.remove_and_rejoin_placement_leader),
    (235, membership_phases.kill_server_permanently),
    (287, fault_phases.pause_server),
    (305, fault_phases.restart_with_empty_then_old_disk),
    (340, fault_phases.block_zone_output),
    (360, fault_phases.partition_placement_leader_zone),
    (408, fault_phases.reboot_zone_in_halves),
    (485, fault_phases.kill_placement_majority),
    (555, fault_phases.reboot_all_servers),
)
AUDITED_COMMANDS = (
    "bench --workload payments --rate 500 --customers 100000 --warmup-seconds 0 --json",
    "check --rate 100 --clients 8",
)


async def run_phases(cluster: Cluster, recorder: Recorder, phases: tuple[Phase, ...]) -> None:
    for start_s, run_phase in phases:
        await asyncio.sleep(start_s - recorder.get_time_s())
        started_s, error = recorder.get_time_s(), ""
        try:
            await run_phase(cluster, recorder)
        except* (OSError, KeyError, subprocess.TimeoutExpired) as failures:
            error = repr(failures.exceptions)
        description = f"{started_s:.0f}-{recorder.get_time_s():.0f} s: {run_phase.__name__} {error}"
        print(description, file=sys.stderr)
        is_complete = not error and recorder.is_running()
        cluster.log.add_event("phase", description=description, is_complete=is_complete)


async def sample_statuses(cluster: Cluster, recorder: Recorder) -> None:
    while recorder.is_running():
        # The command fails if a fault stops the servers that it connects to.
        with suppress(OSError):
            if cluster.list_available():
                await cluster.fetch_status()
        await asyncio.sleep(STATUS_INTERVAL_S)


async def run_audited_command(cluster: Cluster, command: str) -> None:
    result = await cluster.run_command(*command.split(), "--seconds", LOAD_S, "--seed", SEED)
    cluster.log.add_event("audit", **result)


async def run_load(cluster: Cluster, history_file: Path) -> None:
    with gzip.open(history_file, "xt", compresslevel=3) as output:
        recorder = Recorder(cluster.member_addresses, LOAD_S, output)
        cluster.log.add_event("load", origin_s=recorder.origin_unix_s)
        async with asyncio.TaskGroup() as tasks:
            for command in AUDITED_COMMANDS:
                tasks.create_task(run_audited_command(cluster, command))
            tasks.create_task(record_history(recorder, shared_keys=[]))
            tasks.create_task(run_private_payments(recorder, cluster))
            tasks.create_task(sample_statuses(cluster, recorder))
            tasks.create_task(run_phases(cluster, recorder, PHASES))
    for connections in recorder.idle_connections.values():
        for _, writer in connections:
            writer.close()


async def record_run(launcher: Path, directory: Path, base_port: int) -> None:
    random.seed(SEED)
    with (directory / EVENTS_FILE).open("x") as output:
        log = EventLog(output)

        def open_cluster(name: str) -> closing[Cluster]:
            return closing(Cluster(launcher, directory / name, base_port, log, SEED))

        for server_count in UNUSED_CLUSTER_SIZES:
            print(f"Measuring {server_count} idle servers", file=sys.stderr)
            with open_cluster(f"unused-{server_count}") as cluster:
                await cluster.initialize_servers(server_count)
                await record_idle_usage(cluster, "unused", delay_s=5)
        with open_cluster("grown") as cluster:
            await cluster.initialize_servers(INITIAL_SERVER_COUNT)
            await run_load(cluster, directory / HISTORY_FILE)
            try:
                # Shards exchange messages about a commit's outcome for over 13 s.
                await record_idle_usage(cluster, "grown", delay_s=35)
                log.add_event("end", status=await cluster.fetch_status())
            except OSError as error:
                log.add_event("phase", description=f"after the load: {error}", is_complete=False)
