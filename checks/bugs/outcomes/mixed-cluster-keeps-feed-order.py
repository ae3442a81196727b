# resources: cpus=3 memory_gb=2 seconds=75

"""A cluster of two releases resumes after a restart with slow wall clocks, at a later time.

Six servers hold two shards. Two voters of the first outlive the other servers and commit. All but
one of those two restart with wall clocks that are 1 h behind, and the second shard commits. The
remaining voter runs LAUNCHER_1_1 in one round, and this release in the other. With --control all
clocks are right. It needs libfaketime.
"""

import json
import os
import time
from collections.abc import Generator
from contextlib import closing
from typing import Any

from checks.harness.process_cluster import ProcessCluster, Server, wait_for_reply
from checks.harness.script import IS_CONTROL, Result, get_launcher, require_setup, run_script
from checks.harness.slots import find_shard_key
from checks.harness.wall_clock import create_clock_environment

# Longer than the time that a restart adds to the saved times.
OUTAGE_SECONDS = 7


def read_feed(cluster: ProcessCluster, *options: str) -> Generator[Any, None, None]:
    with cluster.start_command("changes", *options) as process:
        try:
            yield from (json.loads(line) for line in process.stdout or [] if line.startswith("{"))
        finally:
            process.kill()


def start_server(server: Server, is_old: bool) -> None:
    cluster = server.cluster
    cluster.launcher = os.environ["LAUNCHER_1_1"] if is_old else get_launcher()
    server.start(None, **create_clock_environment(cluster.root / "clock-offset"))


def check() -> Result:
    cluster = ProcessCluster("abcabc", 2, "--no-balancing")
    cluster.launcher = os.environ["LAUNCHER_1_1"]
    with cluster:
        (cluster.root / "clock-offset").write_text("+0\n" if IS_CONTROL else "-3600\n")
        cluster.run_checked("feed", "--retention", "1d")
        with closing(read_feed(cluster)) as lines:
            cursor = next(lines)["cursor"]
        first_shard, second_shard = cluster.get_status()["shards"][-2:]
        require_setup(not set(first_shard["replicas"]) & set(second_shard["replicas"]), "the shards share a server")
        witness, missing = (cluster[number] for number in first_shard["replicas"][:2])
        written_keys = []

        for is_witness_old in (True, False):
            earlier_key = find_shard_key(first_shard, f"earlier-{is_witness_old}")
            later_key = find_shard_key(second_shard, f"later-{is_witness_old}")
            others = [server for server in cluster.list_servers() if server not in (witness, missing)]
            for server in others:
                server.stop()
            time.sleep(OUTAGE_SECONDS)
            require_setup(wait_for_reply(witness, 20, "SET", earlier_key, 1) == "OK", "two voters do not commit")
            witness.stop()
            missing.stop()
            start_server(witness, is_witness_old)
            for index, server in enumerate(others):
                start_server(server, (index % 2 == 0) != is_witness_old)
            if (reply := wait_for_reply(others[-1], 40, "SET", later_key, 1)) != "OK":
                return True, f"the second shard does not resume: {reply}"
            start_server(missing, is_old=False)
            cluster.wait_until_healthy()
            written_keys += [earlier_key, later_key]

        # A repeated SET can commit twice.
        timestamps: dict[str, int] = {}
        with closing(read_feed(cluster, "--from", cursor)) as lines:
            while len(timestamps) < len(written_keys):
                if (line := next(lines))["type"] == "commit":
                    timestamps.setdefault(line["writes"][0]["key"], line["timestamp"])
        return list(timestamps) != written_keys, f"the feed has {timestamps}"


run_script(check)
