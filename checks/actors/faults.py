"""Faults of the servers of a ProcessCluster. Each leaves every server running."""

import random
import shutil
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from checks.actors import power_loss
from checks.harness.process_cluster import ProcessCluster, Server
from checks.harness.script import log_event, wait_until

OUTAGE_SECONDS = 5


class FaultInjector:
    def __init__(self, cluster: ProcessCluster, seed: int) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.counts: Counter[str] = Counter()
        self.remaining_names: list[str] = []

    def inject_next(self, names: str) -> None:
        """Runs the methods that names lists, one for each call, in a new random order in each round."""
        self.remaining_names = self.remaining_names or self.random.sample(names.split(), len(names.split()))
        self.run_fault(self.remaining_names.pop())

    def run_fault(self, name: str) -> None:
        server = self.random.choice(self.cluster.list_servers())
        log_event(name, server.port)
        self.counts[name] += 1
        getattr(self, name)(server)

    def check_servers(self) -> None:
        for server in self.cluster.list_servers():
            if not server.is_running():
                self.counts[f"VIOLATION server {server.number} ended with {server.describe_exit()}"] += 1
                server.start()
            for path in server.data_directory.glob("damaged-*"):
                self.counts[f"VIOLATION {path} was quarantined"] = 1

    def wait_for_recovery(self) -> None:
        self.check_servers()
        for server in self.cluster.list_servers():
            if not wait_until(server.is_ready, 120):
                self.counts[f"VIOLATION server {server.number} is not ready: {server.fetch_page('/ready')}"] += 1
                log_event(self.cluster.run_command("status")[1])

    def sleep_randomly(self, min_seconds: float, max_seconds: float) -> None:
        time.sleep(self.random.uniform(min_seconds, max_seconds))

    def kill_one(self, server: Server) -> None:
        server.stop()
        self.sleep_randomly(0, 4)
        server.start()

    def terminate_one(self, server: Server) -> None:
        server.stop(signal.SIGTERM)
        server.start()

    def kill_all(self, _: Server) -> None:
        send_signal(self.cluster.list_servers(), signal.SIGSTOP)
        for server in self.cluster.list_servers():
            server.stop()
        for server in self.cluster.list_servers():
            server.start()

    def pause_one(self, server: Server) -> None:
        send_signal([server], signal.SIGSTOP)
        self.sleep_randomly(0.2, 4)
        send_signal([server], signal.SIGCONT)

    def pause_two(self, server: Server) -> None:
        """Leaves shards without a quorum, and so commits in doubt."""
        servers = [server, self.random.choice(self.list_other_zones(server))]
        send_signal(servers, signal.SIGSTOP)
        self.sleep_randomly(2, 6)
        send_signal(servers, signal.SIGCONT)

    def isolate_one(self, server: Server) -> None:
        self.isolate_servers([server], is_one_way=self.random.random() < 0.4)
        self.sleep_randomly(1, 5)
        self.isolate_servers([])

    def split_shard(self, _: Server) -> None:
        self.cluster.run_command("split", "--slot", self.random.randrange(1, 65536))

    def interrupt_moves(self, server: Server) -> None:
        """Injects two faults while server is drained and a shard splits."""
        self.cluster.run_command("drain", "--server", server.number, "--timeout-seconds", 0)
        split = self.cluster.start_command("split", "--slot", self.random.randrange(1, 65536))
        names = ["kill_one", "pause_one", "pause_two", "isolate_one", "cut_power_of_one", "cut_power_of_all"]
        for name in self.random.sample(names, 2):
            self.sleep_randomly(0, 3)
            self.run_fault(name)
        split.communicate(timeout=120)
        self.cluster.run_command("drain", "--server", server.number, "--timeout-seconds", self.random.choice([0, 20]))
        wait_until(lambda: self.cluster.run_command("drain", "--cancel", "--server", server.number)[0] == 0, 60)

    def erase_disk(self, server: Server) -> None:
        self.wait_for_replicas()
        self.replace_disk(server, "empty")
        server.start()
        self.wait_for_replicas()

    def cut_power_of_one(self, server: Server) -> None:
        self.cut_power([server])
        server.start()

    def cut_power_of_all(self, _: Server) -> None:
        self.cut_power(self.cluster.list_servers())
        for server in self.cluster.list_servers():
            server.start()

    def cut_power_during_start(self, server: Server) -> None:
        self.cut_power_of_all(server)
        self.sleep_randomly(0.5, 3)
        self.cut_power_of_all(server)

    def cut_power_during_flush(self, server: Server) -> None:
        if wait_until(lambda: any(server.data_directory.glob("state/store/staged-*")), 12, 0.001):
            self.counts["with a staged run"] += 1
        self.sleep_randomly(0, 0.15)
        self.cut_power_of_all(server)

    def replace_disk_during_outage(self, server: Server) -> None:
        """Takes another zone down, and gives server a rebooted, old or empty disk. Then the third zone may fail."""
        self.wait_for_replicas()
        absent_zone, holder_zone = self.random.sample(sorted({*"abc"} - {server.zone}), 2)
        disk_kind = self.random.choice(["rebooted", "old", "old", "empty"])
        if disk_kind == "old":
            self.save_image(server)
        absent = self.start_outage(absent_zone)
        time.sleep(self.random.choice([OUTAGE_SECONDS, OUTAGE_SECONDS, self.random.uniform(1.5, 3)]))
        if returns_first := self.random.random() < 0.4:
            # The absent zone returns and commits with server, while the third zone is down.
            self.end_outage(absent)
            self.sleep_randomly(0, 3)
            holders = self.start_outage(holder_zone)
            self.sleep_randomly(1, 4)
            absent = self.start_outage(absent_zone)
            self.end_outage(holders)
        self.replace_disk(server, disk_kind)
        server.start()
        is_ready = wait_until(server.is_ready, 8 if returns_first else 15)
        description = f"{disk_kind} disk{' after a return' * returns_first}, {'ready' if is_ready else 'waiting'}"
        self.counts[description] += 1
        log_event(description)
        self.sleep_randomly(0, 2)
        holders = self.start_outage(holder_zone) if self.random.random() < 0.6 else []
        self.end_outage(absent)
        self.sleep_randomly(3, 6)
        self.end_outage(holders)
        self.wait_for_replicas()

    def start_outage(self, zone: str) -> list[Server]:
        servers = [server for server in self.cluster.list_servers() if server.zone == zone]
        send_signal(servers, signal.SIGSTOP)
        for server in servers if self.random.random() < 0.5 else []:
            server.stop()
        return servers

    def end_outage(self, servers: list[Server]) -> None:
        send_signal(servers, signal.SIGCONT)
        for server in servers:
            if not server.is_running():
                server.start()

    def wait_for_replicas(self) -> None:
        self.wait_for_recovery()
        self.cluster.wait_until_healthy(120)

    def list_other_zones(self, server: Server) -> list[Server]:
        return [other for other in self.cluster.list_servers() if other.zone != server.zone]

    def isolate_servers(self, isolated: list[Server], is_one_way: bool = False) -> None:
        """An empty list ends the partition."""
        # Servers that init has numbered have the order of their addresses.
        others = [server for server in self.cluster.list_servers() if server not in isolated]
        for server in isolated:
            server.block_peers(other.number for other in others)
        for server in others:
            server.block_peers(other.number for other in isolated if not is_one_way)

    def save_image(self, server: Server) -> None:
        image = server.disk_directory / "old-image"
        shutil.rmtree(image, ignore_errors=True)
        send_signal([server], signal.SIGSTOP)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", server.data_directory, image], check=True)
        send_signal([server], signal.SIGCONT)
        self.sleep_randomly(0, 2)

    def replace_disk(self, server: Server, disk_kind: str) -> None:
        if disk_kind == "rebooted":
            self.cut_power([server])
            return
        server.erase_disk()
        server.delete_sync_counter()
        if disk_kind == "old":
            (server.disk_directory / "old-image").rename(server.data_directory)
        server.data_directory.mkdir(exist_ok=True)
        if "DISK_DIRECTORY" in server.environment:
            power_loss.reset_records(server)

    def cut_power(self, servers: list[Server]) -> None:
        """Kills each server before its next sync, rename, link or unlink, and drops or tears its unsynced writes."""
        for server in servers:
            (server.disk_directory / "kill").touch()
        for server in servers:
            with suppress(subprocess.TimeoutExpired):
                assert server.process
                server.process.wait(1.5)
            server.stop()
            server.delete_sync_counter()
            (server.disk_directory / "kill").unlink()
        generators = [random.Random(self.random.random()) for _ in servers]
        with ThreadPoolExecutor() as pool:
            list(pool.map(power_loss.drop_unsynced_writes, servers, generators))
        self.counts["power losses of a server"] += len(servers)


def send_signal(servers: list[Server], signal_number: int) -> None:
    for server in servers:
        if server.process:
            server.process.send_signal(signal_number)
