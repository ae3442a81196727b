"""Phases in which placement must act: joins, balancing, drains, removals and a rebuild."""

import asyncio
import itertools
import shutil
import signal
import time

from ..recorder import Recorder
from .cluster import OPERATION_TIMEOUT_S, REBUILD_DELAY_S, Cluster, Server, sum_metric, wait_until
from .events import PLACEMENT_GROUP_ID, get_group, list_groups
from .payments import contains_key
from .rules import SERVER_RECOVERY_S

GROWN_SERVER_COUNT = 18
JOIN_INTERVAL_S = 2
GROWTH_S = 130
HOT_SHARD_COUNT = 3
HOT_LOAD_S = 45
CLIENTS_PER_HOT_KEY = 8
HOT_INCREMENT_INTERVAL_S = 0.02
REBUILD_TIMEOUT_S = 25


async def find_placement_leader(cluster: Cluster) -> Server:
    leader_id = 0

    async def fetch_leader_id() -> int:
        nonlocal leader_id
        leader_id = get_group(await cluster.fetch_status(), PLACEMENT_GROUP_ID)["leader_id"]
        return int(leader_id)

    await wait_until("the placement group has a leader", fetch_leader_id)
    return cluster.get_server(leader_id)


async def wait_until_joined(cluster: Cluster, server: Server) -> None:
    async def fetch_server_id() -> int:
        rows = (await cluster.fetch_status())["servers"]
        server.server_id = next((row["id"] for row in rows if row["address"] == server.address), 0)
        return server.server_id

    await cluster.wait_until_ready([server], recovery_s=0)
    await wait_until(f"status lists {server.address}", fetch_server_id)
    cluster.member_addresses.append(server.address)
    cluster.log.add_event("join", server_id=server.server_id)


async def join_server(cluster: Cluster, server: Server) -> None:
    cluster.start_server(server)
    await wait_until_joined(cluster, server)


async def remove_server(cluster: Cluster, server: Server) -> None:
    # A server that is being removed refuses new transactions.
    cluster.set_availability([server], False, recovery_s=0)
    result = await cluster.run_command(
        "remove", "--server", server.server_id, "--timeout-seconds", OPERATION_TIMEOUT_S
    )
    if server.process:
        await cluster.stop_servers([server], 0, signal.SIGTERM)
    cluster.member_addresses.remove(server.address)
    # Every server learns of the removal with its next report, which it sends once a second.
    await asyncio.sleep(2)
    status = await cluster.fetch_status()
    cluster.log.add_event("remove", server_id=server.server_id, result=result, status=status)


async def request_unsafe_removals(cluster: Cluster, _: Recorder) -> None:
    for command in ("drain", "remove"):
        result = await cluster.run_command(command, "--server", 3, "--timeout-seconds", 0)
        cluster.log.add_event("refusal", result=result, status=await cluster.fetch_status())


async def grow_cluster(cluster: Cluster, _: Recorder) -> None:
    """Also kills the placement leader while it has moves and splits in progress."""
    deadline_s = time.monotonic() + GROWTH_S
    async with asyncio.TaskGroup() as tasks:
        while len(cluster.servers) < GROWN_SERVER_COUNT:
            tasks.create_task(join_server(cluster, cluster.create_server()))
            await asyncio.sleep(JOIN_INTERVAL_S)
    await asyncio.sleep(5)
    leader = await find_placement_leader(cluster)
    await cluster.stop_servers([leader], SERVER_RECOVERY_S)
    await asyncio.sleep(5)
    await cluster.restart_servers([leader], SERVER_RECOVERY_S)
    await asyncio.sleep(deadline_s - time.monotonic())
    cluster.log.add_event("growth", status=await cluster.fetch_status())


async def increment_hot_key(recorder: Recorder, key: str, end_s: float) -> None:
    while (started_s := recorder.get_time_s()) < end_s:
        async with recorder.open_session("hot_increment") as session:
            await session.send_commands(["ADD", key, "1"])
        await asyncio.sleep(started_s + HOT_INCREMENT_INTERVAL_S - recorder.get_time_s())


async def load_colocated_shards(cluster: Cluster, recorder: Recorder) -> None:
    """Sends up to 400 adds a second to each of three shards that one server leads."""
    shards = [g for g in (await cluster.fetch_status())["shards"] if g["id"] != PLACEMENT_GROUP_ID]
    leader_ids = [shard["leader_id"] for shard in shards]
    leader_id = max(leader_ids, key=leader_ids.count)
    hot_shards = [shard for shard in shards if shard["leader_id"] == leader_id][:HOT_SHARD_COUNT]
    end_s = recorder.get_time_s() + HOT_LOAD_S + 2
    async with asyncio.TaskGroup() as tasks:
        for shard in hot_shards:
            candidates = (f"{recorder.prefix}hot:{index}" for index in itertools.count())
            key = next(key for key in candidates if contains_key(shard, key))
            for _ in range(CLIENTS_PER_HOT_KEY):
                tasks.create_task(increment_hot_key(recorder, key, end_s))
        await asyncio.sleep(HOT_LOAD_S)
        shard_ids = [shard["id"] for shard in hot_shards]
        cluster.log.add_event("hot", shard_ids=shard_ids, status=await cluster.fetch_status())


async def drain_server(cluster: Cluster, recorder: Recorder) -> None:
    """Spares the placement group's members, one of which the next phase removes."""
    placement_ids = get_group(await cluster.fetch_status(), PLACEMENT_GROUP_ID)["replicas"]
    server = cluster.random.choice([s for s in cluster.servers if s.server_id not in placement_ids])
    command = ("drain", "--server", server.server_id)
    result = await cluster.run_command(*command, "--timeout-seconds", OPERATION_TIMEOUT_S)
    status = await cluster.fetch_status()
    async with recorder.open_session("drained_write", server.address) as session:
        write = await session.send_commands(["SET", f"{recorder.prefix}drained", "value"])
    repetition = await cluster.run_command(*command, "--timeout-seconds", OPERATION_TIMEOUT_S)
    results = [result, repetition, await cluster.run_command(*command, "--cancel")]
    cluster.log.add_event(
        "drain", server_id=server.server_id, results=results, status=status, write_error=write.error
    )


async def remove_and_rejoin_placement_leader(cluster: Cluster, _: Recorder) -> None:
    server = await find_placement_leader(cluster)
    await remove_server(cluster, server)
    shutil.rmtree(server.data_directory)
    await join_server(cluster, server)


async def kill_server_permanently(cluster: Cluster, _: Recorder) -> None:
    """Kills the server with the most replicas, samples their rebuild, and removes the server."""
    status = await cluster.fetch_status()
    server = max(cluster.servers, key=lambda s: len(list_groups(status, s.server_id)))
    killed_s = time.monotonic()
    await cluster.stop_servers([server], SERVER_RECOVERY_S)
    others = cluster.list_available()
    receivers = [other for other in others if other.zone == server.zone]
    samples = []
    while time.monotonic() - killed_s < REBUILD_DELAY_S + REBUILD_TIMEOUT_S:
        # In this order, the difference of the counts is a lower bound of the moves in progress.
        started_count = await count_repairs(others)
        installed_count = await sum_metric(receivers, "replication_snapshots_installed_total")
        samples.append([time.monotonic() - killed_s, started_count, installed_count])
        await asyncio.sleep(0.2)
    cluster.log.add_event(
        "rebuild",
        server_id=server.server_id,
        replica_count=len(list_groups(status, server.server_id)),
        samples=samples,
        status=await cluster.fetch_status(),
    )
    await remove_server(cluster, server)
    cluster.servers.remove(server)


async def count_repairs(servers: list[Server]) -> float:
    return await sum_metric(servers, 'placement_moves_total{reason="repair"')
