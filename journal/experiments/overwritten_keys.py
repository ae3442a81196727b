"""Compares a real server with a model while keys change between TTLs, no TTL, counters and deletions.

The run goes through an upgrade, a rollback, the finalization, splits and kills, with a cache and a write buffer that
are far smaller than the data. Usage: python3 -m journal.experiments.overwritten_keys LAUNCHER PORT OLD_LAUNCHER SEED
"""

import math
import random
import sys
import time
from dataclasses import dataclass

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, connect_when_listening
from checks.harness.script import get_launcher, log_event, run_script

KEY_COUNT = 60_000
BATCH_SIZE = 200
TTL_SECONDS = (1, 3, 8, 20, 45, 120, 3600)
VALUE_SIZES = (0, 8, 40, 240, 300, 1500, 9000)
EXPIRY_MARGIN_SECONDS = 3


@dataclass
class Entry:
    """A key has its value until min_expiry, by the wall clock, and none after max_expiry, in server uptime."""

    value: str | None = None
    min_expiry: float = math.inf
    max_expiry: float = math.inf


class Model:
    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.entries: dict[str, Entry] = {}
        self.errors: list[str] = []
        self.write_count = self.read_count = 0
        self.downtime_seconds = 0.0
        self.connection: Connection = connect_when_listening(cluster.ports[0])

    def read_uptime(self) -> float:
        return time.monotonic() - self.downtime_seconds

    def draw_keys(self) -> list[str]:
        return sorted({f"key:{int(KEY_COUNT * self.random.random() ** 2)}" for _ in range(BATCH_SIZE)})

    def write_batch(self) -> None:
        operations: list[object] = []
        changes: dict[str, tuple[str | None, float]] = {}
        for key in self.draw_keys():
            self.write_count += 1
            value = f"v{self.write_count}:" + "x" * self.random.choice(VALUE_SIZES)
            entry, kind = self.entries.get(key, Entry()), self.random.random()
            is_counter = entry.max_expiry == math.inf and (entry.value or "0").isdigit()
            if kind < 0.4 and (is_counter or entry.max_expiry < self.read_uptime()):
                operations += ["ADD", key, 7]
                changes[key] = (str(int(entry.value or 0) + 7 if is_counter else 7), math.inf)
            elif kind < 0.75:
                ttl_seconds = self.random.choice(TTL_SECONDS)
                operations += ["SETEX", key, ttl_seconds, value]
                changes[key] = (value, ttl_seconds)
            elif kind < 0.9:
                operations += ["SET", key, value]
                changes[key] = (value, math.inf)
            else:
                operations += ["DEL", key]
                changes[key] = (None, math.inf)
        start_time = time.monotonic()
        reply = self.connection.call("TXN.COMMIT", self.connection.call_until_deadline("TXN.BEGIN")[0], *operations)
        if not isinstance(reply, RespError):
            for key, (written, ttl) in changes.items():
                self.entries[key] = Entry(written, start_time + ttl, self.read_uptime() + ttl + EXPIRY_MARGIN_SECONDS)
        elif reply.code not in ("UNAVAILABLE", "OVERLOADED", "ABORTED"):
            self.errors.append(f"a commit got {reply}")

    def check_value(self, key: str, value: str | None, start_uptime: float) -> None:
        self.read_count += 1
        entry = self.entries.get(key, Entry())
        if value is None:
            is_right = entry.value is None or time.monotonic() >= entry.min_expiry
        else:
            is_right = value == entry.value and start_uptime < entry.max_expiry
        if not is_right:
            self.errors.append(f"{key} is {str(value)[:12]} instead of {str(entry.value)[:12]}")

    def run_load(self, seconds: float) -> None:
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            self.write_batch()
            keys, start_uptime = self.draw_keys(), self.read_uptime()
            for key, value in zip(keys, self.connection.call_until_deadline("MGET", *keys), strict=True):
                self.check_value(key, value, start_uptime)

    def check_scan(self) -> None:
        start_uptime = self.read_uptime()
        values = self.connection.scan_keys("key:")
        for key in self.entries.keys() | values.keys():
            self.check_value(key, values.get(key), start_uptime)

    def restart_server(self, launcher: str) -> None:
        """A crash can also lose the shard time since the last logged cutoff."""
        start_time = time.monotonic()
        self.cluster.stop_server(0)
        self.cluster.launcher = launcher
        self.cluster.start_servers()
        self.connection = connect_when_listening(self.cluster.ports[0])
        self.connection.call_until_deadline("MGET", *self.draw_keys())
        self.downtime_seconds += time.monotonic() - start_time + 1
        self.check_scan()
        log_event(f"{self.write_count} writes, {self.read_count} reads, {len(self.errors)} errors")


def run_scenario() -> tuple[bool, str]:
    old_launcher = sys.argv[3]
    options = ("--server-option", "cache-mb=16", "--server-option", "storage-memory-mb=64")
    with LocalCluster(
        "--servers", 1, "--shards", 2, *options, loop_count=2, launcher=old_launcher, uses_optimizing_jit=True
    ) as cluster:
        model = Model(cluster, int(sys.argv[4]))
        for launcher in (get_launcher(), old_launcher, get_launcher()):
            model.run_load(12)
            model.restart_server(launcher)
        cluster.run_command("upgrade", "finalize", "--connect", cluster.addresses)
        for _ in range(5):
            model.run_load(model.random.uniform(10, 20))
            slot = model.random.randrange(1, 1 << 16)
            cluster.start_command("split", "--connect", cluster.addresses, "--slot", slot)
            model.run_load(model.random.uniform(2, 15))
            model.check_scan()
            model.run_load(model.random.uniform(1, 3))
            model.restart_server(get_launcher())
        shard_count = len(cluster.get_status()["shards"]) - 1
        summary = f"{model.write_count} writes, {model.read_count} reads, {shard_count} shards, {model.errors[:5]}"
        return bool(model.errors), summary


run_script(run_scenario)
