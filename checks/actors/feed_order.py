"""Two shards without a common server commit through suspensions and restarts with wrong wall clocks.

The feed must have each acknowledged commit, and order it before those that started over a second later.
"""

import itertools
import json
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from checks.actors.faults import FaultInjector, send_signal
from checks.harness.process_cluster import ProcessCluster, Server, try_command, wait_for_reply
from checks.harness.script import Result, log_event, require_setup, wait_until
from checks.harness.slots import find_shard_key

FAULT_NAMES = "suspend_survivor isolate_survivor restart_with_wrong_clocks step_wall_clocks"
# With "rewritten", the server is killed once it has replaced a zeroed file.
CLOCK_DAMAGES = ["truncated", "zeroed", "deleted", "flipped", "rewritten"]


class ClockCluster(ProcessCluster):
    def start_servers(self) -> None:
        library = self.root / "clock_offsets.so"
        subprocess.run(
            ["gcc", "-shared", "-fPIC", Path(__file__).with_name("clock_offsets.c"), "-o", library], check=True
        )
        for server in self.list_servers():
            (offsets_file := server.disk_directory / "clock-offsets").write_bytes(bytes(16))
            server.environment = {"LD_PRELOAD": str(library), "CLOCK_OFFSETS_FILE": str(offsets_file)}
        super().start_servers()


def shift_clocks(server: Server, wall_seconds: float, monotonic_seconds: float = 0) -> None:
    with (server.disk_directory / "clock-offsets").open("r+b") as file:
        wall, monotonic = struct.unpack("qq", file.read())
        file.seek(0)
        file.write(struct.pack("qq", wall + int(wall_seconds * 1e9), monotonic + int(monotonic_seconds * 1e9)))


class ClockInjector(FaultInjector):
    """Its threads write to each of two shards. intervals has the start and end time of each acknowledged key."""

    def __init__(self, cluster: ProcessCluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self.shards = cluster.get_status()["shards"][1:]
        require_setup(not {*self.shards[0]["replicas"]} & {*self.shards[1]["replicas"]}, "the shards share a server")
        self.intervals: dict[str, tuple[float, float]] = {}
        self.commit_times = {shard["id"]: 0.0 for shard in self.shards}
        self.is_running, self.clock_damage = True, CLOCK_DAMAGES[seed % len(CLOCK_DAMAGES)]
        for shard in self.shards:
            for server_id in shard["replicas"]:
                arguments = (cluster[server_id], shard["id"], find_shard_key(shard, "tag"))
                threading.Thread(target=self.write_keys, args=arguments, daemon=True).start()

    def write_keys(self, server: Server, shard_id: int, tag: str) -> None:
        for index in itertools.takewhile(lambda _: self.is_running, itertools.count()):
            key, start_time = f"{{{tag}}}:{server.number}:{index}", time.monotonic()
            if try_command(server, "SET", key, 1) == "OK":
                self.intervals[key] = (start_time, time.monotonic())
                self.commit_times[shard_id] = start_time
            time.sleep(0.03)

    def wait_for_commits(self, shard_ids: list[int], timeout_seconds: float) -> bool:
        start_time = time.monotonic()
        return wait_until(lambda: all(self.commit_times[id_] > start_time for id_ in shard_ids), timeout_seconds)

    def restart_servers(self, servers: list[Server], offsets_seconds: list[float]) -> None:
        for server in servers:
            server.stop()
        for server in servers:
            shift_clocks(server, self.random.choice(offsets_seconds))
            server.start()

    def suspend_survivor(self, survivor: Server) -> None:
        self.leave_survivor(survivor, is_suspended=True)

    def isolate_survivor(self, survivor: Server) -> None:
        self.leave_survivor(survivor, is_suspended=False)

    def isolate_survivor_and_damage_clock_file(self, survivor: Server) -> None:
        self.leave_survivor(survivor, is_suspended=False, clock_damage=self.clock_damage)

    def damage_clock_file(self, server: Server, clock_damage: str) -> None:
        path = server.data_directory / "clock"
        content = path.read_bytes()
        path.write_bytes(
            {"flipped": content[:23] + bytes([content[23] ^ 1]) + content[24:], "truncated": content[:16]}.get(
                clock_damage, bytes(32)
            )
        )
        if clock_damage == "deleted":
            path.unlink()
        elif clock_damage == "rewritten":
            server.start()
            wait_until(lambda: any(path.read_bytes()), 10, 0.001)
            server.stop()

    def leave_survivor(self, survivor: Server, is_suspended: bool, clock_damage: str = "") -> None:
        """The other shard commits last. Then only survivor runs, and other voters of its shard start beside it."""
        shard = next(shard for shard in self.shards if survivor.number in shard["replicas"])
        others = [server for server in self.cluster.list_servers() if server is not survivor]
        voters = [server for server in others if server.number in shard["replicas"]]
        if is_suspended:
            send_signal([survivor], signal.SIGSTOP)
            time.sleep(0.01)
        else:
            self.isolate_servers([survivor])
            self.restart_servers(others, [3600])
            require_setup(self.wait_for_commits(list(self.commit_times), 60), "no commit after the restart")
        suspension_time = time.monotonic()
        for server in voters:
            server.stop()
        time.sleep(12)
        for server in others:
            server.stop()
        time.sleep(1.1)
        if is_suspended:
            shift_clocks(survivor, 0, suspension_time - time.monotonic())
            send_signal([survivor], signal.SIGCONT)
        self.isolate_servers([])
        if clock_damage:
            self.damage_clock_file(voters[0], clock_damage)
        self.restart_servers(voters[: 1 if clock_damage else self.random.choice([1, 1, 2])], [0, -7200])
        self.counts[f"survivor {'served' if self.wait_for_commits([shard['id']], 7) else 'waited'}"] += 1
        self.restart_servers([server for server in others if not server.is_running()], [0, -7200, 600])

    def restart_with_wrong_clocks(self, _: Server) -> None:
        servers = self.random.sample(self.cluster.list_servers(), 6)
        for server in servers:
            server.stop()
            self.sleep_randomly(0, 2)
        for server in servers:
            self.restart_servers([server], [0, -7200, 7200])
            self.sleep_randomly(0, 2)

    def step_wall_clocks(self, _: Server) -> None:
        for server_count in (1, 3, 6):
            for server in self.random.sample(self.cluster.list_servers(), server_count):
                shift_clocks(server, self.random.choice([2, 3600, 3600, -3600]))
            time.sleep(0.3)
            if not self.wait_for_commits(list(self.commit_times), 5):
                self.counts[f"VIOLATION no commit for 5 s after a step of {server_count} wall clocks"] += 1


def check_feed_order(duration_seconds: int, seed: int, fault_names: str = FAULT_NAMES) -> Result:
    """Injects at least one fault."""
    with ClockCluster("abcabc", 2, "--no-balancing", "--rebuild-delay-ms=600000") as cluster:
        cluster.run_checked("feed", "--retention", "365d")
        cursor = wait_for_reply(cluster[1], 20, "FEED.READ", "$")[0]
        injector, deadline = ClockInjector(cluster, seed), time.monotonic() + duration_seconds
        while True:
            if not injector.wait_for_commits(list(injector.commit_times), 60):
                return True, f"no commit for 60 s: {cluster.run_command('status')[1]}"
            time.sleep(2)
            if injector.counts and time.monotonic() > deadline:
                break
            injector.inject_next(fault_names)
        injector.is_running = False
        injector.wait_for_recovery()
        intervals, latest_start = dict(injector.intervals), 0.0
        injector.counts["commits"] = len(intervals)
        while intervals and (reply := wait_for_reply(cluster[1], 20, "FEED.READ", cursor, "BLOCK", 5000))[1]:
            cursor = reply[0]
            for key in (write["key"] for line in reply[1] for write in json.loads(line)["writes"]):
                start_time, end_time = intervals.pop(key, (0, float("inf")))
                latest_start = max(latest_start, start_time)
                if end_time + 1 < latest_start:
                    injector.counts["VIOLATION commits behind a later one"] += 1
        injector.counts["VIOLATION commits not in the feed"] = len(intervals)
        log_event(counts := dict(+injector.counts))
        return any("VIOLATION" in name for name in counts), str(counts)
