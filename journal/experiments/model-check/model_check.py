"""Runs ModelLoad.java under faults, and then verifies every key on every replica and on a restored backup.

Usage: PYTHONPATH=. python3 model_check.py LAUNCHER BASE_PORT [options]
"""

import argparse
import random
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from checks.harness.java import JavaProgram
from checks.harness.process_cluster import ManualCluster, Server
from checks.harness.script import MIB, Result, enter_mount_namespace, get_launcher, log_event, run_script, wait_until

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("launcher")
parser.add_argument("base_port")
parser.add_argument("--seconds", type=int, default=150)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--servers", type=int, default=3)
parser.add_argument("--shards", type=int, default=4)
parser.add_argument("--workers", type=int, default=8)
parser.add_argument("--keys", type=int, default=30_000, help="per worker")
parser.add_argument("--bytes-per-second", type=int, default=3_000_000)
parser.add_argument("--profile", default="ttls", help="any of ttls, small, large and prefixes")
parser.add_argument("--cache-mb", type=int, default=16)
parser.add_argument("--storage-memory-mb", type=int, default=64)
parser.add_argument("--quiet-seconds", type=float, default=12)
parser.add_argument("--faults", default="kill,kill_all,kill_staged,pause,pause_all,wipe,old_disk,damage,split,reboot")
parser.add_argument("--backup", action="store_true")
parser.add_argument(
    "--backup-gap", action="store_true", help="kills the backup before the faults, and resumes it after them"
)
parser.add_argument("--disk-mb", type=int, help="mounts a tmpfs for each server, which the fault `fill` needs")
parser.add_argument("--old-launcher", help="starts on that release, and upgrades before the faults")
OPTIONS = parser.parse_args()
RANDOM = random.Random(OPTIONS.seed)


class FaultInjector:
    def __init__(self, cluster: ManualCluster) -> None:
        self.cluster = cluster
        self.exits: list[str] = []

    def draw_server(self) -> Server:
        return RANDOM.choice(self.cluster.list_servers())

    def send_signal(self, servers: list[Server], signal_number: int) -> None:
        for server in servers:
            assert server.process
            server.process.send_signal(signal_number)

    def restart_exited_servers(self) -> bool:
        for server in self.cluster.list_servers():
            if not server.is_running():
                self.exits.append(f"server {server.number}: {server.describe_exit()}")
                log_event("EXITED", self.exits[-1])
                server.start()
        return True

    def wait_until_recovered(self) -> None:
        def is_recovered(server: Server) -> bool:
            status, body = server.fetch_page("/ready")
            return status == 200 or (status == 503 and bool(re.search("warming|leaderships are|it is slow", body)))

        servers = self.cluster.list_servers()
        if not wait_until(lambda: self.restart_exited_servers() and all(map(is_recovered, servers)), 90, 0.5):
            log_event("NOT RECOVERED", [server.fetch_page("/ready") for server in servers])

    def restart_servers(self, servers: list[Server], signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(servers, signal_number)
        for server in servers:
            assert server.process
            server.process.wait(60)
        for server in servers:
            server.loop_count = RANDOM.choice([1, 2])
            server.start()

    def inject_kill(self) -> None:
        self.restart_servers([self.draw_server()])

    def inject_terminate(self) -> None:
        self.restart_servers([self.draw_server()], signal.SIGTERM)

    def inject_kill_all(self) -> None:
        self.restart_servers(self.cluster.list_servers())

    def inject_kill_staged(self) -> None:
        """Kills a server while it installs a sorted run."""
        server = self.draw_server()
        is_staged = wait_until(lambda: list(server.data_directory.glob("state/store/staged-*")), 12, 0.003)
        time.sleep(RANDOM.uniform(0, 0.15))
        log_event("has a staged file:", bool(is_staged))
        self.restart_servers([server])

    def pause_servers(self, servers: list[Server]) -> None:
        self.send_signal(servers, signal.SIGSTOP)
        time.sleep(RANDOM.uniform(0.5, 7))
        self.send_signal(servers, signal.SIGCONT)

    def inject_pause(self) -> None:
        self.pause_servers([self.draw_server()])

    def inject_pause_all(self) -> None:
        self.pause_servers(self.cluster.list_servers())

    def inject_reboot(self) -> None:
        servers = RANDOM.choice([[self.draw_server()], self.cluster.list_servers()])
        self.send_signal(servers, signal.SIGKILL)
        for server in servers:
            server.stop()
            server.delete_sync_counter()
        for server in servers:
            server.start()

    def inject_wipe(self) -> None:
        self.cluster.wait_until_healthy(120)
        server = self.draw_server()
        server.erase_disk()
        server.start()

    def inject_old_disk(self) -> None:
        server, copy = self.draw_server(), self.cluster.root / "copy"
        self.send_signal([server], signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(server.data_directory, copy)
        self.send_signal([server], signal.SIGCONT)
        time.sleep(RANDOM.uniform(3, 10))
        self.cluster.wait_until_healthy(120)
        server.erase_disk()
        copy.rename(server.data_directory)
        server.start()

    def inject_damage(self) -> None:
        self.cluster.wait_until_healthy(120)
        server = self.draw_server()
        server.stop()
        for quarantined in server.data_directory.glob("damaged-*/"):
            shutil.rmtree(quarantined)
        suffix = RANDOM.choice(["sst", "sst", "blob", "log"])
        files = sorted(server.data_directory.glob(f"state/*/*.{suffix}"))
        if files := [file for file in files if file.stat().st_size]:
            file, kind = RANDOM.choice(files), RANDOM.choice(["flip", "delete", "truncate"])
            log_event(kind, file.name, "of server", server.number)
            damage_file(file, kind)
        server.start()

    def inject_fill(self) -> None:
        server = self.draw_server()
        if RANDOM.random() < 0.7:
            wait_until(lambda: list(server.data_directory.glob("state/store/staged-*")), 8, 0.002)
        server.fill_disk(RANDOM.choice([0, 0, MIB, 8 * MIB]))
        time.sleep(RANDOM.uniform(3, 10))
        is_killed = RANDOM.random() < 0.3 and server.is_running()
        if is_killed:
            server.stop()
        server.delete_filler()
        if is_killed:
            server.start()

    def inject_split(self) -> None:
        log_event(self.cluster.run_command("split", "--slot", RANDOM.randrange(1, 65536))[1][-100:])
        if RANDOM.random() < 0.5:
            self.inject_kill()

    def inject_drain(self) -> None:
        server_id = self.draw_server().number
        log_event(self.cluster.run_command("drain", "--server", server_id, "--timeout-seconds", 20)[1][-100:])
        self.cluster.run_command("drain", "--server", server_id, "--cancel")

    def upgrade_servers(self, launcher: str, servers: list[Server]) -> None:
        self.cluster.launcher = launcher
        for server in servers:
            log_event("restarting server", server.number, "on", launcher)
            self.restart_servers([server], RANDOM.choice([signal.SIGKILL, signal.SIGTERM]))
            time.sleep(2)
            self.wait_until_recovered()
            time.sleep(2)


def damage_file(file: Path, kind: str) -> None:
    data = bytearray(file.read_bytes())
    offset = RANDOM.randrange(len(data))
    data[offset] ^= 0x10
    if kind == "delete":
        file.unlink()
    else:
        file.write_bytes(data if kind == "flip" else data[:offset])


def send_command(load: JavaProgram, command: str) -> str:
    print(command, file=load.process.stdin, flush=True)
    return load.read_until("DONE")


def initialize_cluster(cluster: ManualCluster) -> None:
    for server in cluster.list_servers():
        server.options = {"--cache-mb": OPTIONS.cache_mb, "--storage-memory-mb": OPTIONS.storage_memory_mb}
    cluster.initialize("--shards", OPTIONS.shards)


def inject_faults(injector: FaultInjector, load: JavaProgram) -> None:
    deadline = time.monotonic() + OPTIONS.seconds
    names: list[str] = []
    while time.monotonic() < deadline:
        time.sleep(RANDOM.uniform(0.3, 1) * OPTIONS.quiet_seconds)
        injector.restart_exited_servers()
        names = names or RANDOM.sample(OPTIONS.faults.split(","), OPTIONS.faults.count(",") + 1)
        run_counts = [server.read_metric("store_sorted_runs") for server in injector.cluster.list_servers()]
        log_event(name := names.pop(), send_command(load, "begin fault"), "sorted runs", run_counts)
        getattr(injector, f"inject_{name}")()
        injector.wait_until_recovered()
        log_event("recovered", send_command(load, "end fault"))


def verify_replicas(cluster: ManualCluster, load: JavaProgram) -> None:
    for zone in "abc"[: OPTIONS.servers]:
        status = cluster.get_status()
        for server in status["servers"]:
            shard_ids = [
                str(shard["id"]) for shard in status["shards"] if shard["id"] and server["id"] in list_members(shard)
            ]
            if server["zone"] == zone and shard_ids:
                result = cluster.run_command(
                    "transfer-leader", "--shards", ",".join(shard_ids), "--server", server["id"]
                )
                if result[0]:
                    log_event("transfer failed:", result)
        log_event("zone", zone, send_command(load, "verify"))


def list_members(shard: dict[str, list[object]]) -> list[object]:
    return [replica["server_id"] if isinstance(replica, dict) else replica for replica in shard["replicas"]]


def verify_backup(cluster: ManualCluster, load: JavaProgram, backup: subprocess.Popen[str]) -> str:
    backup.terminate()
    log_event("backup:", backup.communicate(timeout=60)[0][-400:], backup.returncode)
    for server in cluster.list_servers():
        server.erase_disk()
        server.delete_sync_counter()
    initialize_cluster(cluster)
    cluster.command_timeout_seconds = 300
    exit_code, output = cluster.run_command("restore", cluster.root / "backup")
    log_event("restore:", exit_code, output[-400:])
    send_command(load, "restored")
    log_event("restored", send_command(load, "verify"))
    return (
        f"the backup exited with {backup.returncode} and the restore with {exit_code}"
        if exit_code or backup.returncode
        else ""
    )


def check_model() -> Result:
    cluster = ManualCluster(OPTIONS.servers)
    cluster.launcher = OPTIONS.old_launcher or cluster.launcher
    with cluster:
        for server in cluster.list_servers() if OPTIONS.disk_mb else []:
            server.mount_disk(OPTIONS.disk_mb)
        initialize_cluster(cluster)
        servers, injector = cluster.list_servers(), FaultInjector(cluster)
        ports = ",".join(str(server.port) for server in servers)
        arguments = (ports, OPTIONS.seed, OPTIONS.workers, OPTIONS.keys, OPTIONS.bytes_per_second, OPTIONS.profile)
        backup = cluster.start_command("backup", "--continuous", cluster.root / "backup") if OPTIONS.backup else None
        try:
            with JavaProgram("ModelLoad.java", *arguments, heap_mb=1200, launcher=OPTIONS.old_launcher) as load:
                load.watchdog.cancel()
                load.read_until("DONE")
                if OPTIONS.old_launcher:
                    time.sleep(8)
                    send_command(load, "begin fault")
                    injector.upgrade_servers(get_launcher(), servers)
                    time.sleep(12)
                    injector.upgrade_servers(OPTIONS.old_launcher, servers)
                    injector.upgrade_servers(get_launcher(), servers)
                    log_event(cluster.run_checked("upgrade finalize"), send_command(load, "end fault"))
                if backup and OPTIONS.backup_gap:
                    time.sleep(35)
                    backup.kill()
                inject_faults(injector, load)
                if backup and OPTIONS.backup_gap:
                    backup = cluster.start_command("backup", "--continuous", cluster.root / "backup")
                log_event("stopped", send_command(load, "stop"))
                injector.wait_until_recovered()
                verify_replicas(cluster, load)
                failure = verify_backup(cluster, load, backup) if backup else ""
                summary = send_command(load, "report")
        finally:
            if backup:
                backup.kill()
        return not summary.startswith("0 ") or injector.exits or failure, f"{summary} {injector.exits} {failure}"


if OPTIONS.disk_mb:
    enter_mount_namespace()
run_script(check_model)
