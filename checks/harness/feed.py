"""The output of `probekv changes`."""

import json
from typing import Any

from checks.harness.local_cluster import CommandProcess


def parse_feed(process: CommandProcess) -> list[Any]:
    """Returns the complete JSON lines that process has printed."""
    lines = process.read_output().splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith(("]}", '"}'))]


def list_feed_keys(process: CommandProcess) -> list[str]:
    return [write["key"] for line in parse_feed(process) if line["type"] == "commit" for write in line["writes"]]
