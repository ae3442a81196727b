"""Replaces disks and processes while a zone is down, and checks every reply against the acknowledged commits.

Usage: PYTHONPATH=. python3 outage_check.py LAUNCHER BASE_PORT [options]

In each round, zone C is absent, B is the author whose disks are replaced, and A is the holder.
The scenario `control` runs `trust-disk` on an old disk, and must produce violations.
"""

import argparse
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import Any

from checks.harness.process_cluster import ProcessCluster, Server, wait_for_reply
from checks.harness.resp import Connection, RespError
from checks.harness.script import Result, log_event, run_script, wait_until

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("launcher")
parser.add_argument("base_port", type=int)
parser.add_argument("--seconds", type=int, default=200)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--servers", type=int, default=6)
parser.add_argument("--shards", type=int, default=6)
parser.add_argument("--loops", type=int, default=1)
parser.add_argument("--scenarios", default="recovery,revocation,duplicate,random_steps,administration,return")
OPTIONS = parser.parse_args()
RANDOM = random.Random(OPTIONS.seed)
WRITER_COUNT = 16
PROXY_PORT_OFFSET, DUPLICATE_PORT_OFFSET = 9, 4
COUNTS: Counter[str] = Counter()
VIOLATIONS: list[str] = []
Zone = list[Server]


def report_violation(text: str) -> None:
    VIOLATIONS.append(text)
    if len(VIOLATIONS) <= 20:
        log_event("VIOLATION", text)


def start_thread(task: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread


class Proxy:
    """Forwards each new connection to the current target_port. Existing connections keep their target."""

    def __init__(self, port: int, target_port: int) -> None:
        self.target_port = target_port
        start_thread(self.accept_connections, socket.create_server(("127.0.0.1", port)))

    def accept_connections(self, listener: socket.socket) -> None:
        while True:
            source = listener.accept()[0]
            try:
                target = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                source.close()
                continue
            start_thread(self.copy_bytes, source, target)
            start_thread(self.copy_bytes, target, source)

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
        source.close()


@dataclass
class Account:
    """One writer increments both keys in each commit. Every fourth account has them under different hash tags."""

    index: int
    started_count: int = 0
    acknowledged_count: int = 0

    def list_keys(self) -> list[str]:
        return [f"{{w{self.index}}}:count", f"{{{'w' if self.index % 4 else 'm'}{self.index}}}:copy"]

    def format_record_key(self, number: int) -> str:
        return f"{{w{self.index}}}:record:{number}"


class Workload:
    def __init__(self, ports: list[int]) -> None:
        self.ports, self.is_running = ports, True
        self.accounts = [Account(index) for index in range(WRITER_COUNT)]
        self.writers = [start_thread(self.run_writer, account) for account in self.accounts]
        for port in ports:
            start_thread(self.run_reader, port)

    def run_writer(self, account: Account) -> None:
        while self.is_running or account.started_count > account.acknowledged_count:
            with suppress(OSError), closing(Connection(random.choice(self.ports) + 1, 0.8)) as connection:
                for _ in range(8):
                    if not self.try_increment(connection, account):
                        break
                    time.sleep(0.06)
            time.sleep(0.02)

    def try_increment(self, connection: Connection, account: Account) -> bool:
        number = account.started_count = account.acknowledged_count + 1
        count_key, copy_key = account.list_keys()
        condition = ("IFEQ", count_key, number - 1) if number > 1 else ("IFABSENT", count_key)
        operations = (*condition, "ADD", count_key, 1, "ADD", copy_key, 1)
        reply = connection.call("TXN.EXEC", account.format_record_key(number), "TIMEOUT", 400, *operations)
        if isinstance(reply, RespError):
            COUNTS[f"write {reply.code}"] += 1
            if reply.code != "OUTCOME_UNKNOWN":
                report_violation(f"commit {number} of account {account.index} got {reply}")
                time.sleep(1)
            return False
        account.acknowledged_count = number
        return True

    def run_reader(self, port: int) -> None:
        while self.is_running:
            with suppress(OSError), closing(Connection(port + 1, 3)) as connection:
                while self.is_running:
                    account = random.choice(self.accounts)
                    minimum = account.acknowledged_count
                    self.check_read(account, minimum, connection.call("MGET", *account.list_keys()), port)
                    time.sleep(0.03)
            time.sleep(0.2)

    def check_read(self, account: Account, minimum: int, reply: Any, port: int) -> None:
        if isinstance(reply, RespError):
            COUNTS[f"read {reply.code}"] += 1
            return
        COUNTS["reads"] += 1
        if reply[0] != reply[1] or not minimum <= int(reply[0] or 0) <= account.started_count:
            report_violation(f"port {port} returned {reply} for {account}, after {minimum} acknowledged commits")

    def list_counts(self) -> list[int]:
        return [account.acknowledged_count for account in self.accounts]

    def wait_for_commits(self, timeout_seconds: float) -> int:
        """Returns the number of accounts with two more commits, as soon as all have them or at the timeout."""
        before = self.list_counts()

        def count_advanced() -> int:
            return sum(count >= earlier + 2 for count, earlier in zip(self.list_counts(), before, strict=True))

        wait_until(lambda: count_advanced() == WRITER_COUNT, timeout_seconds, 0.05)
        return count_advanced()

    def verify_records(self, server: Server) -> None:
        self.is_running = False
        for writer in self.writers:
            writer.join(2)
        for account in self.accounts:
            count = account.acknowledged_count
            self.check_read(account, count, wait_for_reply(server, 10, "MGET", *account.list_keys()), server.port)
            for first in range(1, count + 1, 500):
                keys = [account.format_record_key(number) for number in range(first, min(first + 500, count + 1))]
                if wait_for_reply(server, 10, "MGET", *keys) != ["COMMITTED"] * len(keys):
                    report_violation(f"{account} lacks a record from number {first} on")


class OutageCluster(ProcessCluster):
    def start_servers(self) -> None:
        self.proxies: dict[int, Proxy] = {}
        for server in self.list_servers():
            server.heap_mb, server.loop_count = 256, OPTIONS.loops
            server.options = {"--cache-mb": 16, "--storage-memory-mb": 64}
            if server.number == 1 and "duplicate" in OPTIONS.scenarios:
                self.proxies[1] = Proxy(server.port + PROXY_PORT_OFFSET, server.port)
                server.address = f"127.0.0.1:{server.port + PROXY_PORT_OFFSET}"
        self.seeds = ",".join(server.address for server in self.list_servers()[:3])
        super().start_servers()


class Scenarios:
    def __init__(self, cluster: OutageCluster, workload: Workload) -> None:
        self.cluster, self.workload = cluster, workload
        self.paused: set[Server] = set()
        self.stopped: set[Server] = set()
        self.isolated: set[Server] = set()
        self.commands: list[subprocess.Popen[str]] = []

    def log_step(self, name: str, zone: Zone) -> None:
        COUNTS[name] += 1
        log_event(" ", name, [server.number for server in zone])

    def update_links(self) -> None:
        servers = self.cluster.list_servers()
        for server in servers:
            server.block_peers(peer.number for peer in servers if (peer in self.isolated) != (server in self.isolated))

    def fail_zone(self, zone: Zone, kinds: str = "kill pause isolate terminate") -> None:
        self.log_step(kind := RANDOM.choice(kinds.split()), zone)
        if kind == "isolate":
            self.isolated.update(zone)
            self.update_links()
            return
        for server in zone:
            assert server.process
            is_killed = kind == "kill" or (kind == "terminate" and server in self.paused)
            number = signal.SIGKILL if is_killed else signal.SIGSTOP if kind == "pause" else signal.SIGTERM
            server.process.send_signal(number)
        if kind == "pause":
            self.paused.update(zone)
            return
        for server in zone:
            assert server.process
            server.process.wait(60)
        self.paused.difference_update(zone)
        self.stopped.update(zone)

    def restore_zone(self, zone: Zone) -> None:
        self.log_step("return", zone)
        self.isolated.difference_update(zone)
        self.update_links()
        for server in zone:
            assert server.process
            if server in self.stopped:
                server.start()
            elif server in self.paused:
                server.process.send_signal(signal.SIGCONT)
        self.stopped.difference_update(zone)
        self.paused.difference_update(zone)

    def copy_disks(self, zone: Zone) -> None:
        self.log_step("image", zone)
        for server in zone:
            assert server.process
            shutil.rmtree(server.disk_directory / "image", ignore_errors=True)
            server.process.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            shutil.copytree(server.data_directory, server.disk_directory / "image")
            if server not in self.paused:
                server.process.send_signal(signal.SIGCONT)

    def replace_disks(self, zone: Zone, kinds: str = "reboot old_disk old_disk_reboot empty_disk") -> None:
        self.fail_zone(zone, "kill terminate" if OPTIONS.servers > 3 else "kill terminate terminate terminate")
        self.log_step(kind := RANDOM.choice(kinds.split()), zone)
        for server in zone:
            if kind != "reboot":
                server.erase_disk()
            if kind.startswith("old_disk"):
                shutil.copytree(server.disk_directory / "image", server.data_directory)
            if kind != "old_disk":
                server.delete_sync_counter()
        self.restore_zone(zone)

    def observe_commits(self, name: str, timeout_seconds: float) -> None:
        count = self.workload.wait_for_commits(timeout_seconds)
        COUNTS[f"{name}: {'all' if count == WRITER_COUNT else 'some' if count else 'none'} served"] += 1
        log_event(f"  {name}: {count} of {WRITER_COUNT} accounts commit")

    def start_outage(self, absent: Zone, kinds: str = "kill pause isolate terminate") -> None:
        self.fail_zone(absent, kinds)
        time.sleep(RANDOM.uniform(3.5, 5))

    def start_administration(self, running: Zone) -> None:
        connect = ",".join(server.address for server in running)
        if OPTIONS.servers > 3 and RANDOM.random() < 0.6:
            drained = RANDOM.choice(self.cluster.list_servers())
            self.log_step("drain", [drained])
            arguments: tuple[object, ...] = ("drain", "--server", drained.number, "--timeout-seconds", 10)
        else:
            self.log_step("split", [])
            arguments = ("split", "--slot", RANDOM.randrange(1, 65536))
        self.commands.append(self.cluster.start_command(str(arguments[0]), *arguments[1:], connect=connect))

    def run_recovery(self, holder: Zone, author: Zone, absent: Zone) -> None:
        """Replaces a disk of each running zone in turn. The holder then fails before the absent zone returns."""
        self.copy_disks([author[0], holder[0]])
        self.start_outage(absent)
        if RANDOM.random() < 0.5:
            self.copy_disks([author[0], holder[0]])
            time.sleep(1)
        self.replace_disks(author[:1])
        self.observe_commits("first recovery", 12)
        if has_recovered(author[0]):
            time.sleep(RANDOM.uniform(0, 1.5))
            self.replace_disks(holder[:1])
            self.observe_commits("second recovery", 12)
        self.fail_zone(holder, "pause isolate")
        self.restore_zone(absent)
        self.observe_commits("without the holder", 5)

    def require_commits(self, name: str) -> None:
        start_time = time.monotonic()
        if (count := self.workload.wait_for_commits(30)) < WRITER_COUNT:
            report_violation(f"{name}: only {count} accounts commit: {self.cluster.run_command('status')[1]}")
        log_event(f"  {name}: all accounts commit after {time.monotonic() - start_time:.1f} s")

    def run_return(self, holder: Zone, author: Zone, absent: Zone) -> None:
        """Requires the availability that the documents promise, with zones that return as new processes."""
        self.copy_disks(author[:1])
        self.start_outage(absent, "kill terminate" if OPTIONS.servers > 3 else "kill")
        if OPTIONS.servers > 3:
            self.replace_disks(author[:1])
            self.require_commits("recovery")
            wait_until(lambda: has_recovered(author[0]), 20)
            time.sleep(3)
        self.fail_zone(holder, "kill pause isolate")
        self.restore_zone(absent)
        self.require_commits("return without the holder")

    def hide_commits_from_holder(self, holder: Zone, author: Zone, absent: Zone) -> None:
        self.start_outage(absent, "pause isolate")
        self.copy_disks(author)
        self.fail_zone(holder, "pause isolate kill")
        self.restore_zone(absent)
        self.observe_commits("without the holder", 6)
        self.fail_zone(absent, "pause")

    def run_revocation(self, holder: Zone, author: Zone, absent: Zone) -> None:
        """The author commits without the holder, and then returns to an image that has the revoked record."""
        self.hide_commits_from_holder(holder, author, absent)
        self.replace_disks(RANDOM.choice([author, author[:1]]), "old_disk old_disk_reboot old_disk_reboot empty_disk")
        self.restore_zone(holder)
        self.observe_commits("with a revoked record", 9)

    def run_control(self, holder: Zone, author: Zone, absent: Zone) -> None:
        self.hide_commits_from_holder(holder, author, absent)
        self.replace_disks(author, "old_disk_reboot")
        self.restore_zone(holder)
        time.sleep(5)
        for server in author:
            log_event(self.cluster.run_command("trust-disk", "--server", server.number, connect=server.address))
        self.observe_commits("after trust-disk", 5)

    def run_administration(self, holder: Zone, author: Zone, absent: Zone) -> None:
        self.start_outage(absent)
        self.copy_disks(author[:1])
        for _ in range(2):
            self.start_administration(holder)
        time.sleep(RANDOM.uniform(1, 7))
        self.replace_disks(author[:1])
        self.observe_commits("after a split or drain", 10)
        self.fail_zone(holder, "pause isolate")
        self.restore_zone(absent)
        self.observe_commits("without the holder", 5)

    def run_random_steps(self, holder: Zone, author: Zone, absent: Zone) -> None:
        self.start_outage(absent, "pause isolate")
        self.copy_disks(author)
        for _ in range(10):
            zone, draw = RANDOM.choice([holder, absent]), RANDOM.random()
            if draw < 0.12:
                self.copy_disks(author[:1])
            elif draw < 0.35:
                self.replace_disks(author[:1])
                time.sleep(3)
            elif draw < 0.42:
                self.start_administration(author)
            elif zone[0] in self.paused | self.isolated | self.stopped:
                self.restore_zone(zone)
            else:
                self.fail_zone(zone, "pause isolate pause isolate kill")
            time.sleep(RANDOM.choice([0.1, 0.5, 1.5, 3.5]))

    def run_duplicate(self, holder: Zone, author: Zone, absent: Zone) -> None:
        """Replaces the author's running process, which then reaches only the zone that has missed its replacement."""
        original, proxy = author[0], self.cluster.proxies[1]
        self.start_outage(absent, "pause isolate")
        self.copy_disks([original])
        time.sleep(1)
        duplicate = Server(self.cluster, 100, original.zone)
        duplicate.port, duplicate.address = original.port + DUPLICATE_PORT_OFFSET, original.address
        duplicate.heap_mb, duplicate.options = original.heap_mb, original.options
        duplicate.block_peers(server.number for server in absent)
        original.block_peers(self.cluster.servers)
        if RANDOM.random() < 0.7:
            shutil.copytree(original.disk_directory / "image", duplicate.data_directory)
        self.log_step("duplicate", [original])
        proxy.target_port = duplicate.port
        try:
            duplicate.start()
            self.observe_commits("with a duplicate", 14)
            proxy.target_port = original.port
            self.paused.difference_update(absent)
            self.isolated.clear()
            for server in absent:
                assert server.process
                server.block_peers(peer.number for peer in holder)
                server.process.send_signal(signal.SIGCONT)
            for server in holder + author[1:]:
                server.block_peers(peer.number for peer in absent if server in holder)
            original.block_peers(server.number for server in holder)
            time.sleep(5)
            log_event("  running: original", original.is_running(), "duplicate", duplicate.is_running())
        finally:
            duplicate.stop()
        self.fail_zone([original], "kill")
        original.erase_disk()
        duplicate.data_directory.rename(original.data_directory)
        original.delete_sync_counter()
        duplicate.delete_sync_counter()

    def heal_cluster(self) -> bool:
        servers = self.cluster.list_servers()
        for server in servers:
            if server not in self.stopped and not server.is_running():
                report_violation(f"server {server.number} exited: {server.describe_exit()}")
                self.stopped.add(server)
        self.restore_zone(servers)
        is_serving = self.workload.wait_for_commits(40) == WRITER_COUNT
        for command in self.commands:
            command.kill()
            log_event("  command:", command.communicate()[0].strip()[-120:])
            if isinstance(command.args, list) and "drain" in command.args:
                self.cluster.run_command("drain", "--cancel", *command.args[4:6])
        self.commands.clear()
        if is_serving and wait_until(lambda: all(map(has_recovered, servers)), 40, 0.3):
            return True
        report_violation(f"the cluster has not recovered: {[server.fetch_page('/ready') for server in servers]}")
        log_event(self.cluster.run_command("status")[1])
        return False


def has_recovered(server: Server) -> bool:
    status, body = server.fetch_page("/ready")
    return status == 200 or (status == 503 and bool(re.search("warming|leaderships are|it is slow", body)))


def check_outages() -> Result:
    with OutageCluster(("abc" * 3)[: OPTIONS.servers], OPTIONS.shards) as cluster:
        servers = cluster.list_servers()
        workload = Workload([server.port for server in servers] + [servers[0].port + DUPLICATE_PORT_OFFSET])
        scenarios, deadline = Scenarios(cluster, workload), time.monotonic() + OPTIONS.seconds
        names: list[str] = []
        while time.monotonic() < deadline and not VIOLATIONS:
            names = names or OPTIONS.scenarios.split(",")
            zones = [RANDOM.sample(servers[index::3], len(servers[index::3])) for index in RANDOM.sample(range(3), 3)]
            if (name := names.pop(0)) == "duplicate":
                holder, absent = (zone for zone in zones if servers[0] not in zone)
                zones = [holder, servers[0::3], absent]
            COUNTS[f"round {name}"] += 1
            log_event("round", name, "after", sum(workload.list_counts()), "commits")
            getattr(scenarios, f"run_{name}")(*zones)
            if name == "control" or not scenarios.heal_cluster():
                break
        workload.verify_records(next(server for server in servers if server not in scenarios.paused))
        totals = f"{sum(workload.list_counts())} commits, {dict(sorted(COUNTS.items()))}"
        return VIOLATIONS, f"{len(VIOLATIONS)} violations, {totals}"


run_script(check_outages)
