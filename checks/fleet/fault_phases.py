"""Phases with temporary faults of servers, links, zones and the placement group."""

import asyncio
import itertools
import shutil
import signal
from collections.abc import Awaitable, Callable

from ..recorder import Recorder
from .cluster import REBUILD_DELAY_S, ZONES, Cluster, Server
from .events import PLACEMENT_GROUP_ID, JsonObject, get_group, list_groups
from .membership_phases import count_repairs, find_placement_leader, wait_until_joined
from .rules import CLUSTER_RECOVERY_S, SERVER_RECOVERY_S, ZONE_RECOVERY_S

SHORT_FAULT_S = 7
ZONE_OUTAGE_S = REBUILD_DELAY_S + 10
OBSERVATION_AFTER_OUTAGE_S = 10


def list_zone_servers(cluster: Cluster, zone: str) -> list[Server]:
    return [server for server in cluster.servers if server.zone == zone]


def count_shared_groups(status: JsonObject, first: Server, second: Server) -> int:
    return sum(second.server_id in g["replicas"] for g in list_groups(status, first.server_id))


async def find_busiest_leader(cluster: Cluster) -> Server:
    rows = (await cluster.fetch_status())["servers"]
    return cluster.get_server(max(rows, key=lambda row: row["leader_count"])["id"])


def unblock_links(cluster: Cluster, isolated: list[Server], recovery_s: float) -> None:
    for server in cluster.servers:
        server.block_peers([])
    cluster.set_availability(isolated, True, recovery_s)


async def record_disk_recovery(cluster: Cluster, server: Server, dead: list[Server]) -> None:
    dead_ids = [other.server_id for other in dead]
    status = await cluster.fetch_status()
    cluster.log.add_event("disk", server_id=server.server_id, dead_ids=dead_ids, status=status)


async def pause_server(cluster: Cluster, _: Recorder) -> None:
    server = await find_busiest_leader(cluster)
    cluster.set_availability([server], False, SERVER_RECOVERY_S)
    server.send_signal(signal.SIGSTOP)
    await asyncio.sleep(12)
    server.send_signal(signal.SIGCONT)
    await cluster.wait_until_ready([server], SERVER_RECOVERY_S)


async def restart_with_empty_then_old_disk(cluster: Cluster, _: Recorder) -> None:
    server = await find_busiest_leader(cluster)
    await cluster.stop_servers([server], SERVER_RECOVERY_S)
    old_directory = server.data_directory.rename(server.data_directory.with_suffix(".old"))
    await cluster.restart_servers([server], SERVER_RECOVERY_S)
    await asyncio.sleep(SERVER_RECOVERY_S)
    await record_disk_recovery(cluster, server, dead=[])
    await cluster.stop_servers([server], 0, signal.SIGTERM)
    shutil.rmtree(server.data_directory)
    old_directory.rename(server.data_directory)
    await cluster.restart_servers([server], SERVER_RECOVERY_S)
    await asyncio.sleep(SERVER_RECOVERY_S)
    await record_disk_recovery(cluster, server, dead=[])


async def block_zone_output(cluster: Cluster, _: Recorder) -> None:
    """A one-way partition: the zone still receives."""
    zone = list_zone_servers(cluster, cluster.random.choice(ZONES))
    cluster.set_availability(zone, False, ZONE_RECOVERY_S)
    for server in zone:
        server.block_peers(cluster.list_available())
    await asyncio.sleep(SHORT_FAULT_S)
    unblock_links(cluster, zone, ZONE_RECOVERY_S)


async def record_zone_outage(
    cluster: Cluster, absent: list[Server], end_outage: Callable[[], Awaitable[None]]
) -> None:
    running = [server for server in cluster.servers if server.process]
    initial_repair_count = await count_repairs(running)
    first_status = await cluster.fetch_status()
    await asyncio.sleep(ZONE_OUTAGE_S)
    last_status = await cluster.fetch_status()
    await end_outage()
    await asyncio.sleep(OBSERVATION_AFTER_OUTAGE_S)
    cluster.log.add_event(
        "zone_loss",
        absent_ids=[server.server_id for server in absent],
        repair_count=await count_repairs(running) - initial_repair_count,
        statuses=[first_status, last_status],
    )


async def partition_placement_leader_zone(cluster: Cluster, _: Recorder) -> None:
    zone = list_zone_servers(cluster, (await find_placement_leader(cluster)).zone)
    cluster.set_availability(zone, False, ZONE_RECOVERY_S)
    for server in cluster.servers:
        server.block_peers(cluster.list_available() if server in zone else zone)

    async def end_partition() -> None:
        unblock_links(cluster, zone, ZONE_RECOVERY_S)

    await record_zone_outage(cluster, zone, end_partition)


async def reboot_zone_in_halves(cluster: Cluster, _: Recorder) -> None:
    """While one half is down, the other half could receive its replicas."""
    zone = max((list_zone_servers(cluster, name) for name in ZONES), key=len)
    await cluster.stop_servers(zone, ZONE_RECOVERY_S)
    for server in zone:
        cluster.delete_sync_counters(str(server.server_id))
    await asyncio.sleep(3)
    await cluster.restart_servers(zone[::2], ZONE_RECOVERY_S)
    await record_zone_outage(
        cluster, zone[1::2], lambda: cluster.restart_servers(zone[1::2], ZONE_RECOVERY_S)
    )


async def kill_placement_majority(cluster: Cluster, _: Recorder) -> None:
    """During the outage, a third server loses its disk and a new server requests to join."""
    status = await cluster.fetch_status()
    members = map(cluster.get_server, get_group(status, PLACEMENT_GROUP_ID)["replicas"])
    pairs = itertools.combinations(members, 2)
    dead = list(min(pairs, key=lambda pair: count_shared_groups(status, *pair)))
    await cluster.stop_servers(dead, SERVER_RECOVERY_S)
    joiner = cluster.create_server(min(ZONES, key=lambda z: len(list_zone_servers(cluster, z))))
    cluster.start_server(joiner)
    await asyncio.sleep(12)
    wiped = min(
        (server for server in cluster.list_available() if list_groups(status, server.server_id)),
        key=lambda server: sum(count_shared_groups(status, server, other) for other in dead),
    )
    await cluster.stop_servers([wiped], SERVER_RECOVERY_S)
    shutil.rmtree(wiped.data_directory)
    cluster.start_server(wiped)
    await asyncio.sleep(20)
    await record_disk_recovery(cluster, wiped, dead)
    cluster.log.add_event("placement_outage", status=await cluster.fetch_status())
    for server in dead:
        cluster.start_server(server)
    await cluster.wait_until_ready([*dead, wiped], ZONE_RECOVERY_S)
    await wait_until_joined(cluster, joiner)


async def reboot_all_servers(cluster: Cluster, _: Recorder) -> None:
    await cluster.stop_servers(cluster.servers, CLUSTER_RECOVERY_S)
    cluster.delete_sync_counters("*")
    await cluster.restart_servers(cluster.servers, CLUSTER_RECOVERY_S)
