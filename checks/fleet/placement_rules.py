"""Checks the recorded statuses, metrics and command results against docs/placement.md."""

from ..report import Report
from .cluster import REBUILD_DELAY_S, ZONES
from .events import (
    PLACEMENT_GROUP_ID,
    EventsByKind,
    JsonObject,
    find_server_row,
    get_group,
    list_groups,
)
from .membership_phases import GROWN_SERVER_COUNT
from .rules import FleetRule
from .schedule import INITIAL_SERVER_COUNT

SHARDS_PER_SERVER = 4
MAX_CONCURRENT_MOVES = 3
# The rebuild delay starts at the dead server's last report, which precedes the kill.
REPORT_AGE_S = 2


def receives_replica(events: EventsByKind, event: JsonObject) -> bool:
    """Returns whether the server of `event` is a voter in any later status."""
    return any(
        status["time_s"] > event["time_s"] and list_groups(status, event["server_id"])
        for status in events["status"]
    )


def check_completion(events: EventsByKind, report: Report) -> None:
    for event in events["phase"]:
        report.add_case(FleetRule.SCHEDULE, event["is_complete"], event["description"])
    for event in events["liveness"]:
        report.add_case(FleetRule.NO_CRASH, event["exit_code"] is None, str(event))
    for event in events["placement_outage"]:
        group = get_group(event["status"], PLACEMENT_GROUP_ID)
        report.add_case(FleetRule.SCHEDULE, not group["leader_id"], f"expected no leader: {group}")
    for event in events["end"]:
        unhealthy_groups = [group for group in event["status"]["shards"] if group["causes"]]
        report.add_case(FleetRule.HEALTHY, event["status"]["healthy"], str(unhealthy_groups[:3]))


def check_growth(events: EventsByKind, report: Report) -> None:
    used_ids = set(range(INITIAL_SERVER_COUNT + 1))
    for event in events["join"]:
        is_new = event["server_id"] not in used_ids
        report.add_case(FleetRule.JOIN, is_new and receives_replica(events, event), str(event))
        used_ids.add(event["server_id"])
    for event in events["growth"]:
        status = event["status"]
        shard_count = len(status["shards"]) - 1
        counts = [len(list_groups(status, row["id"])) for row in status["servers"]]
        is_split = shard_count >= SHARDS_PER_SERVER * GROWN_SERVER_COUNT
        is_balanced = min(counts) > 0 and max(counts) < 2 * sum(counts) / len(counts)
        description = f"growth: {shard_count} shards, replicas by server {counts}"
        report.notes.append(description)
        report.add_case(FleetRule.GROWTH, is_split and is_balanced, description)


def check_zones(events: EventsByKind, report: Report) -> None:
    origin_s = events["load"][0]["origin_s"]
    statuses = [status for status in events["status"] if status["time_s"] > origin_s]
    zones_by_id = {row["id"]: row["zone"] for status in statuses for row in status["servers"]}
    for status in statuses:
        misplaced_groups = [
            group
            for group in status["shards"]
            if {zones_by_id[server_id] for server_id in group["replicas"]} != set(ZONES)
            or len(group["replicas"]) > len(ZONES) + 1
        ]
        description = f"at {status['time_s'] - origin_s:.1f} s: {misplaced_groups[:3]}"
        report.add_case(FleetRule.ZONES, not misplaced_groups, description)


def check_hot_shards(events: EventsByKind, report: Report) -> None:
    for event in events["hot"]:
        shards = [get_group(event["status"], shard_id) for shard_id in event["shard_ids"]]
        leader_ids = [shard["leader_id"] for shard in shards]
        voter_ids = [server_id for shard in shards for server_id in shard["replicas"]]
        description = f"hot shards {event['shard_ids']}: leaders {leader_ids}, voters {voter_ids}"
        report.notes.append(description)
        report.add_case(FleetRule.HOT_LEADERS, len(set(leader_ids)) == len(shards), description)
        report.add_case(FleetRule.HOT_REPLICAS, len(set(voter_ids)) == len(voter_ids), description)
        # This also confirms that compute_slot agrees with the servers.
        hot_keys = event["status"]["hot_keys"]
        is_loaded = set(event["shard_ids"]) <= {row["shard_id"] for row in hot_keys}
        report.add_case(FleetRule.SCHEDULE, is_loaded, f"{description}, but hot keys {hot_keys}")


def check_commands(events: EventsByKind, report: Report) -> None:
    for event in events["refusal"]:
        is_unchanged = all(row["state"] == "ACTIVE" for row in event["status"]["servers"])
        is_refused = event["result"]["exit_code"] == 1
        report.add_case(FleetRule.REFUSAL, is_refused and is_unchanged, str(event["result"]))
    for event in events["drain"]:
        report.notes.append(f"drain: {event['results'][0]['duration_s']} s")
        report.add_case(
            FleetRule.DRAIN,
            not any(result["exit_code"] for result in event["results"])
            and not list_groups(event["status"], event["server_id"])
            and not event["write_error"]
            and receives_replica(events, event),
            f"{event['results']}, write error {event['write_error']!r}",
        )
    for event in events["remove"]:
        report.notes.append(f"remove: {event['result']['duration_s']} s")
        report.add_case(
            FleetRule.REMOVE,
            event["result"]["exit_code"] == 0
            and not list_groups(event["status"], event["server_id"])
            and not find_server_row(event["status"], event["server_id"]),
            str(event["result"]),
        )


def check_rebuild(events: EventsByKind, report: Report) -> None:
    for event in events["rebuild"]:
        samples = event["samples"]
        before_rebuild = [sample for sample in samples if sample[1] == samples[0][1]]
        delay_s, initial_started_count, initial_installed_count = before_rebuild[-1]
        remaining_count = len(list_groups(event["status"], event["server_id"]))
        move_count = max(
            (started_count - initial_started_count) - (installed_count - initial_installed_count)
            for _, started_count, installed_count in samples
        )
        last_start_s = next(sample[0] for sample in samples if sample[1] == samples[-1][1])
        description = (
            f"rebuild of {event['replica_count']} replicas: moves started from {delay_s:.1f} to "
            f"{last_start_s:.1f} s, {move_count:.0f} seen at once, {remaining_count} remain"
        )
        report.notes.append(description)
        is_delayed = delay_s >= REBUILD_DELAY_S - REPORT_AGE_S
        report.add_case(FleetRule.REBUILD, is_delayed and remaining_count == 0, description)
        report.add_case(FleetRule.THROTTLE, move_count <= MAX_CONCURRENT_MOVES, description)


def check_zone_losses(events: EventsByKind, report: Report) -> None:
    """Moves that were in progress may finish, or be reverted at the loss and at the return."""
    for event in events["zone_loss"]:
        first_count, last_count = (
            sum(len(list_groups(status, server_id)) for server_id in event["absent_ids"])
            for status in event["statuses"]
        )
        description = (
            f"loss of servers {event['absent_ids']}: {event['repair_count']:.0f} repair moves, "
            f"{first_count} replicas before and {last_count} after"
        )
        report.notes.append(description)
        report.add_case(
            FleetRule.ZONE_LOSS,
            first_count - last_count <= MAX_CONCURRENT_MOVES
            and event["repair_count"] <= 2 * MAX_CONCURRENT_MOVES,
            description,
        )


def check_disks(events: EventsByKind, report: Report) -> None:
    """A replica recovers only once every other member answers. Lag under load is normal."""
    for event in events["disk"]:
        server_id = event["server_id"]
        groups = [
            group
            for group in list_groups(event["status"], server_id)
            if set(group["replicas"]).isdisjoint(event["dead_ids"])
        ]
        states = ("is recovering", "has no replica", "is receiving", "is unreachable")
        prefixes = tuple(f"server {server_id} {state}" for state in states)
        causes = [cause for g in groups for cause in g["causes"] if cause.startswith(prefixes)]
        is_up = find_server_row(event["status"], server_id).get("up", False)
        description = f"server {server_id}: up {is_up}, {len(groups)} groups, causes {causes}"
        report.add_case(FleetRule.DISK, is_up and bool(groups) and not causes, description)


def check_placement(events: EventsByKind, report: Report) -> None:
    check_completion(events, report)
    check_growth(events, report)
    check_zones(events, report)
    check_hot_shards(events, report)
    check_commands(events, report)
    check_rebuild(events, report)
    check_zone_losses(events, report)
    check_disks(events, report)
