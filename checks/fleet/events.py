"""The operator's record: actions, command results, statuses and metrics, as JSON lines."""

import json
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, TextIO

JsonObject = dict[str, Any]
EventsByKind = defaultdict[str, list[JsonObject]]
PLACEMENT_GROUP_ID = 0


class EventLog:
    def __init__(self, output: TextIO) -> None:
        self._output = output

    def add_event(self, kind: str, **fields: Any) -> None:
        """Every `time_s` is Unix time, which the benchmark's timeline uses too."""
        event = {"kind": kind, "time_s": time.time(), **fields}
        print(json.dumps(event), file=self._output, flush=True)


def read_events(path: Path) -> EventsByKind:
    events: EventsByKind = defaultdict(list)
    for event in map(json.loads, path.read_text().splitlines()):
        events[event["kind"]].append(event)
    return events


def get_group(status: JsonObject, group_id: int) -> JsonObject:
    groups: dict[int, JsonObject] = {group["id"]: group for group in status["shards"]}
    return groups[group_id]


def list_groups(status: JsonObject, server_id: int) -> list[JsonObject]:
    """Returns the groups in which `server_id` is a voter."""
    return [group for group in status["shards"] if server_id in group["replicas"]]


def find_server_row(status: JsonObject, server_id: int) -> JsonObject:
    """Returns an empty object if `status` does not list `server_id`."""
    return next((row for row in status["servers"] if row["id"] == server_id), {})
