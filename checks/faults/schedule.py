"""Applies the faults in order while the clients record."""

import asyncio
import gzip
import os
import random
import signal
import sys
from contextlib import closing
from pathlib import Path

from ..fleet import fault_phases
from ..fleet.cluster import PORTS_PER_SERVER, Cluster, Server, sum_metric
from ..fleet.events import EventLog
from ..fleet.rules import CLUSTER_RECOVERY_S, SERVER_RECOVERY_S, ZONE_RECOVERY_S
from ..fleet.schedule import EVENTS_FILE, HISTORY_FILE, Phase, run_phases
from ..recorder import Recorder
from ..suite import record_history

SERVER_COUNT = 6
LOAD_S = 180
LINK_FAULT_S = 5
# One server of each zone has a wrong wall clock. Monotonic clocks stay right.
CLOCK_OFFSETS_S = (3600, -600, 45)
CLOCK_STEP_INTERVAL_S = 23
METRIC_INTERVAL_S = 5


def set_clock_offsets(servers: list[Server], offsets_s: list[int]) -> None:
    for server, offset_s in zip(servers, offsets_s):
        new_file = server.data_directory.with_suffix(".new")
        new_file.write_text(f"{offset_s:+}\n")
        os.replace(new_file, server.data_directory.with_suffix(".clock"))


async def step_clocks(cluster: Cluster, recorder: Recorder) -> None:
    while recorder.get_time_s() + CLOCK_STEP_INTERVAL_S < LOAD_S:
        await asyncio.sleep(CLOCK_STEP_INTERVAL_S)
        offsets_s = cluster.random.choices([0, *CLOCK_OFFSETS_S], k=len(CLOCK_OFFSETS_S))
        set_clock_offsets(cluster.servers, offsets_s)


async def kill_busiest_leader(cluster: Cluster, _: Recorder) -> None:
    server = await fault_phases.find_busiest_leader(cluster)
    await cluster.stop_servers([server], SERVER_RECOVERY_S)
    await cluster.restart_servers([server], SERVER_RECOVERY_S)


async def pause_servers_briefly(cluster: Cluster, _: Recorder) -> None:
    """The pauses end around the election timeout, so that deposed leaders still have clients."""
    for duration_s in (0.5, 1, 2, 4):
        server = cluster.random.choice(cluster.servers)
        server.send_signal(signal.SIGSTOP)
        await asyncio.sleep(duration_s)
        server.send_signal(signal.SIGCONT)
        await asyncio.sleep(1.5)


async def cut_links(cluster: Cluster, server: Server, peers: list[Server]) -> None:
    server.block_peers(peers)
    for peer in peers:
        peer.block_peers([server])
    await asyncio.sleep(LINK_FAULT_S)
    fault_phases.unblock_links(cluster, [], SERVER_RECOVERY_S)


async def isolate_busiest_leader(cluster: Cluster, _: Recorder) -> None:
    server = await fault_phases.find_busiest_leader(cluster)
    await cut_links(cluster, server, [peer for peer in cluster.servers if peer is not server])


async def cut_one_link(cluster: Cluster, _: Recorder) -> None:
    server, peer = cluster.random.sample(cluster.servers, 2)
    await cut_links(cluster, server, [peer])


async def split_shards(cluster: Cluster, _: Recorder) -> None:
    for shard_id in (1, 2, 3):
        result = await cluster.run_command("split", "--shard", shard_id)
        if result["exit_code"]:
            raise OSError(f"split failed: {result}")


async def reboot_zone(cluster: Cluster, _: Recorder) -> None:
    zone = fault_phases.list_zone_servers(cluster, cluster.random.choice(cluster.servers).zone)
    await cluster.stop_servers(zone, ZONE_RECOVERY_S)
    for server in zone:
        cluster.delete_sync_counters(str(server.server_id))
    await cluster.restart_servers(zone, ZONE_RECOVERY_S)


async def kill_all_servers(cluster: Cluster, _: Recorder) -> None:
    await cluster.stop_servers(cluster.servers, CLUSTER_RECOVERY_S)
    await cluster.restart_servers(cluster.servers, CLUSTER_RECOVERY_S)


PHASES: tuple[Phase, ...] = (
    (15, kill_busiest_leader),
    (28, pause_servers_briefly),
    (45, isolate_busiest_leader),
    (55, split_shards),
    (63, cut_one_link),
    (72, fault_phases.restart_with_empty_then_old_disk),
    (103, fault_phases.block_zone_output),
    (115, reboot_zone),
    (130, kill_all_servers),
    (152, fault_phases.reboot_all_servers),
)


async def sample_restripes(cluster: Cluster, recorder: Recorder) -> None:
    while recorder.is_running():
        await asyncio.sleep(METRIC_INTERVAL_S)
        try:
            count = await sum_metric(cluster.list_available(), "counters_restripes_total")
            withdrawn_count = await sum_metric(cluster.list_available(), "commits_withdrawn_total")
        except OSError:
            continue
        cluster.log.add_event("restripes", count=count, withdrawn_count=withdrawn_count)


async def run_audited_commands(cluster: Cluster, seed: int, target: str) -> None:
    async def run_command(command: str) -> None:
        result = await cluster.run_command(*command.split(), "--seconds", LOAD_S, "--seed", seed)
        cluster.log.add_event("audit", **result)

    await asyncio.gather(
        run_command("check --rate 100 --clients 8"),
        run_command(
            f"bench --workload payments --target {target} --rate 300 --customers 5000 "
            "--merchants 100 --fee-accounts 2 --client-threads 1 --warmup-seconds 0 --json"
        ),
    )


async def run_settlements(cluster: Cluster, launcher: Path, directory: Path, port: int) -> None:
    """Uses another process, so that its load does not delay the other recorder's clients."""
    command = [sys.executable, "-m", "checks.settlements", directory / "settlements"]
    command += ["--connect", ",".join(cluster.member_addresses), "--seconds", LOAD_S]
    command += ["--launcher", launcher, "--restore-port", port]
    process = await asyncio.create_subprocess_exec(*map(str, command))
    cluster.log.add_event("settlements", exit_code=await process.wait())


async def record_run(
    launcher: Path,
    directory: Path,
    base_port: int,
    seed: int,
    target: str,
    has_settlements: bool,
    faketime_library: Path,
) -> None:
    random.seed(seed)
    with (
        (directory / EVENTS_FILE).open("x") as events,
        gzip.open(directory / HISTORY_FILE, "xt", compresslevel=1) as history,
        closing(
            Cluster(launcher, directory / "cluster", base_port, EventLog(events), seed)
        ) as cluster,
    ):
        servers = [cluster.create_server() for _ in range(SERVER_COUNT)]
        for server in servers[: len(CLOCK_OFFSETS_S)]:
            server.environment = {
                "LD_PRELOAD": str(faketime_library),
                "FAKETIME_TIMESTAMP_FILE": str(server.data_directory.with_suffix(".clock")),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                # With libfaketime's workaround for glibc, the JVM's timed waits spin.
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
        set_clock_offsets(servers, list(CLOCK_OFFSETS_S))
        await cluster.initialize_servers(SERVER_COUNT)
        recorder = Recorder(cluster.member_addresses, LOAD_S, history)
        cluster.log.add_event("load", origin_s=recorder.origin_unix_s)
        restore_port = base_port + PORTS_PER_SERVER * SERVER_COUNT
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(run_audited_commands(cluster, seed, target))
            tasks.create_task(record_history(recorder, [], str(launcher), restore_port))
            if has_settlements:
                first_port = restore_port + PORTS_PER_SERVER
                tasks.create_task(run_settlements(cluster, launcher, directory, first_port))
            tasks.create_task(step_clocks(cluster, recorder))
            tasks.create_task(sample_restripes(cluster, recorder))
            tasks.create_task(run_phases(cluster, recorder, PHASES))
        cluster.log.add_event("end", status=await cluster.fetch_status())
        print("The recording has ended", file=sys.stderr)
