"""Clusters of `probekv server` processes, whose disks, options and environments a script controls."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Self

from checks.harness import pages
from checks.harness.java import create_environment
from checks.harness.local_cluster import RECORDED_COMMAND_COUNT, parse_status
from checks.harness.resp import Connection, RespError, connect_when_listening
from checks.harness.script import (
    MIB,
    SetupError,
    get_base_port,
    get_launcher,
    record_diagnostic,
    record_status,
    require_setup,
    wait_until,
)
from checks.harness.wall_clock import delete_clock_files


class PipedCommand(subprocess.Popen[str]):
    """A command of launcher whose stdout and stderr go to one pipe."""

    def __init__(self, launcher: str, arguments: list[str]) -> None:
        super().__init__(
            [launcher, *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=create_environment("-Xmx256m"),
        )
        self.arguments, self.output = arguments, ""

    def read_output(self, timeout_seconds: float | None = None) -> str:
        """Waits for the command's end. The result lacks what a script has read from stdout itself."""
        if self.stdout and not self.stdout.closed:
            self.output = self.communicate(timeout=timeout_seconds)[0].strip()
        return self.output

    def require_success(self, timeout_seconds: float) -> None:
        output = self.read_output(timeout_seconds)
        require_setup(self.returncode == 0, f"probekv {self.arguments} exited with {self.returncode}: {output[-500:]}")


class Server:
    """One machine. Its number determines its ports, and equals its server id unless it has joined again."""

    def __init__(self, cluster: "ProcessCluster", number: int, zone: str) -> None:
        self.cluster, self.number, self.zone = cluster, number, zone
        self.port = cluster.base_port + 10 * (number - 1)
        # The advertised address. A script may point it at a proxy.
        self.address = f"127.0.0.1:{self.port}"
        self.disk_directory = cluster.root / f"disk-{number}"
        self.data_directory = self.disk_directory / "data"
        self.counter_directory = cluster.counter_root / str(number)
        self.blocked_peers_file = cluster.root / f"blocked-{number}"
        self.log_file = cluster.root / f"server-{number}.log"
        self.loop_count, self.heap_mb, self.is_mounted = 1, 512, False
        self.java_options = ""
        # The value of a flag is None.
        self.options: dict[str, object] = {}
        self.environment: dict[str, str] = {}
        self.process: subprocess.Popen[bytes] | None = None
        self.disk_directory.mkdir(exist_ok=True)
        self.counter_directory.mkdir(exist_ok=True)

    def start(self, seeds: str | None = None, **environment: str) -> Self:
        self.counter_directory.mkdir(exist_ok=True)
        listen_address, seeds = f"127.0.0.1:{self.port}", seeds or self.cluster.format_seeds(self)
        command = [
            *(self.cluster.launcher, "server", "--data-dir", self.data_directory, "--zone", self.zone),
            *("--listen", listen_address, "--loops", self.loop_count, "--exit-with-pid", os.getpid()),
            *("--sync-counter-dir", self.counter_directory, "--blocked-peers-file", self.blocked_peers_file),
            *(["--advertise", self.address] if self.address != listen_address else []),
            *(["--seeds", seeds] if seeds else []),
            # Earlier releases lack the option.
            *(["--standalone"] if len(self.cluster.servers) == 1 and self.cluster.launcher == get_launcher() else []),
            *self.cluster.server_options,
            *(name if value is None else f"{name}={value}" for name, value in self.options.items()),
        ]
        # Release 1.1.0 records a cluster's growth there. A new directory for each start emulates a restored machine.
        overrides = {"XDG_STATE_HOME": tempfile.mkdtemp(dir=self.cluster.root), **self.environment, **environment}
        variables = create_environment(
            f"-Xms{self.cluster.initial_heap_mb}m -Xmx{self.heap_mb}m{self.java_options}", overrides
        )
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, cwd=self.cluster.root, env=variables
            )
        return self

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process and self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(self.cluster.stop_timeout_seconds)
            delete_clock_files(self.process.pid)

    def erase_disk(self) -> None:
        self.stop()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def delete_sync_counter(self) -> None:
        shutil.rmtree(self.counter_directory, ignore_errors=True)

    def mount_disk(self, size_mb: int) -> None:
        """Mounts or resizes a tmpfs at disk_directory. Requires enter_mount_namespace()."""
        options = f"remount,size={size_mb}m" if self.is_mounted else f"size={size_mb}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", self.disk_directory], check=True)
        self.is_mounted = True

    def get_free_mb(self) -> int:
        return shutil.disk_usage(self.disk_directory).free // MIB

    def fill_disk(self, free_bytes: int = 0) -> None:
        """Grows a file outside the data directory until free_bytes are left on the mounted tmpfs."""
        assert self.is_mounted
        with open(self.disk_directory / "filler", "ab", buffering=0) as file, suppress(OSError):
            while (excess_bytes := shutil.disk_usage(self.disk_directory).free - free_bytes) > 0:
                file.write(bytes(min(excess_bytes, 8 * MIB)))

    def delete_filler(self) -> None:
        (self.disk_directory / "filler").unlink(missing_ok=True)

    def block_peers(self, server_ids: Iterable[int]) -> None:
        self.blocked_peers_file.write_text("\n".join(map(str, server_ids)))

    def connect(self, timeout_seconds: float | None = None) -> Connection:
        timeout_seconds = timeout_seconds or self.cluster.reply_timeout_seconds
        return Connection(self.port + 1, timeout_seconds, returns_bytes=self.cluster.returns_bytes)

    def connect_when_listening(self) -> Connection:
        connect_when_listening(self.port + 1).close()
        return self.connect()

    def fetch_page(self, path: str, timeout_seconds: float = 3) -> tuple[int, str]:
        """Returns the HTTP status and the body, or 0 and the error if the server does not answer."""
        return pages.fetch_page(f"127.0.0.1:{self.port + 2}", path, timeout_seconds)

    def read_page(self, path: str) -> str | None:
        """Returns the body, or None unless the HTTP status is 200."""
        status, body = self.fetch_page(path, 5)
        return body if status == 200 else None

    def is_ready(self) -> bool:
        return self.read_page("/ready") is not None

    def wait_until_ready(self, timeout_seconds: float = 60) -> Self:
        if not wait_until(lambda: self.fetch_page("/ready")[0] == 200, timeout_seconds):
            raise SetupError(f"server {self.number} is not ready: {self.fetch_page('/ready')}")
        return self

    def read_metric(self, name: str, prefix: str = "probekv") -> float | None:
        """Returns the sum of the series of PREFIX_NAME, or None if the server does not answer."""
        return pages.read_metric(f"127.0.0.1:{self.port + 2}", f"{prefix}_{name}", 5)

    def read_log(self) -> str:
        return self.log_file.read_text(errors="replace")

    def describe_exit(self) -> str:
        assert self.process
        lines = [line for line in self.read_log().splitlines() if re.search("Error|Exception|ERROR", line)]
        return f"exit code {self.process.poll()}: {' | '.join(line.strip()[-160:] for line in lines[-2:])}"


class ProcessCluster:
    """Starts one server for each of zones, and runs `init` unless shard_count is 0. cluster[1] is the first server."""

    initial_heap_mb, returns_bytes = 128, False
    reply_timeout_seconds, stop_timeout_seconds, command_timeout_seconds = 20, 60, 150

    def __init__(self, zones: Iterable[str], shard_count: int, *server_options: object, port_offset: int = 0) -> None:
        self.launcher, self.base_port = get_launcher(), get_base_port() + port_offset
        self.zones, self.shard_count, self.server_options = zones, shard_count, server_options
        self.servers: dict[int, Server] = {}
        self.recent_commands: deque[PipedCommand] = deque(maxlen=RECORDED_COMMAND_COUNT)

    def __enter__(self) -> Self:
        self.root = Path(tempfile.mkdtemp(prefix="probekv-check-"))
        self.counter_root = Path(tempfile.mkdtemp(prefix="probekv-check-", dir="/dev/shm"))
        try:
            for zone in self.zones:
                self.create_server(zone)
            self.seeds = ",".join(server.address for server in self.list_servers()[:3])
            self.start_servers()
        except BaseException as error:
            self.__exit__(type(error))
            raise
        return self

    def __exit__(self, error_type: object = None, *_: object) -> None:
        self.record_diagnostics(includes_status=error_type is not None)
        for server in self.list_servers():
            server.stop()
            if server.is_mounted:
                subprocess.run(["umount", server.disk_directory], check=False)
            if (log_directory := os.environ.get("LOG_DIRECTORY")) and server.log_file.exists():
                os.makedirs(log_directory, exist_ok=True)
                shutil.copy(server.log_file, log_directory)
        shutil.rmtree(self.root, ignore_errors=True)
        shutil.rmtree(self.counter_root, ignore_errors=True)

    def record_diagnostics(self, includes_status: bool) -> None:
        for server in self.list_servers():
            if server.process and server.log_file.exists():
                record_diagnostic(f"server {server.number}, exit code {server.process.poll()}", server.read_log())
        for process in self.recent_commands:
            title = f"{' '.join(process.arguments)}, exit code {process.poll()}"
            process.kill()
            record_diagnostic(title, process.read_output())
        if includes_status and (addresses := self.format_addresses()):
            record_status(self.launcher, addresses)

    def __getitem__(self, number: int) -> Server:
        return self.servers[number]

    def list_servers(self) -> list[Server]:
        return list(self.servers.values())

    def start_servers(self) -> None:
        for server in self.list_servers():
            server.start()
        if self.shard_count:
            self.run_checked("init", "--shards", self.shard_count)
            for server in self.list_servers():
                server.wait_until_ready()
            self.wait_until_healthy()

    def create_server(self, zone: str | None = None) -> Server:
        number = len(self.servers) + 1
        self.servers[number] = Server(self, number, zone or "abc"[(number - 1) % 3])
        return self.servers[number]

    def join_server(self, zone: str) -> Server:
        seeds = self.format_addresses()
        return self.create_server(zone).start(seeds).wait_until_ready()

    def format_seeds(self, server: Server) -> str:
        """Returns the default value of --seeds for server."""
        return self.seeds

    def format_addresses(self) -> str:
        return ",".join(server.address for server in self.list_servers() if server.is_running())

    def start_command(self, name: str, *arguments: object, connect: str | None = None) -> PipedCommand:
        address_option = ["--connect", connect or self.format_addresses()]
        process = PipedCommand(self.launcher, [*name.split(), *address_option, *map(str, arguments)])
        # Polls of status would displace the commands that changed the cluster.
        if name != "status":
            self.recent_commands.append(process)
        return process

    def run_command(self, name: str, *arguments: object, connect: str | None = None) -> tuple[int, str]:
        """Returns the exit code and the output."""
        process = self.start_command(name, *arguments, connect=connect)
        try:
            output = process.read_output(self.command_timeout_seconds)
        finally:
            process.kill()
        return process.returncode, output

    def run_checked(self, name: str, *arguments: object, connect: str | None = None) -> str:
        exit_code, output = self.run_command(name, *arguments, connect=connect)
        require_setup(
            exit_code == 0,
            f"probekv {name} {arguments} exited with {exit_code}: {output[:1500]} ... {output[1500:][-500:]}",
        )
        return output

    def get_status(self, connect: str | None = None) -> Any:
        return parse_status(self.run_checked("status", "--json", connect=connect))

    def choose_leader(self, shard_id: int, server_id: int, connect: str | None = None) -> None:
        """Needs --no-balancing to last."""
        if {shard["id"]: shard["leader_id"] for shard in self.get_status(connect)["shards"]}[shard_id] != server_id:
            self.run_checked("transfer-leader", "--shards", shard_id, "--server", server_id, connect=connect)

    def wait_for_settled_groups(self, timeout_seconds: float = 60) -> list[dict[str, Any]]:
        """Returns the status of the placement group and the shards, once none is in a move or an election."""
        groups: list[dict[str, Any]] = []

        def is_settled() -> bool:
            previous = [(group["replicas"], group["leader_id"]) for group in groups]
            status = self.get_status()
            groups[:] = status["shards"]
            # status lists a learner only in its server's replica count.
            has_learner = sum(server["replica_count"] for server in status["servers"]) > 3 * len(groups)
            return (
                not has_learner
                and previous == [(group["replicas"], group["leader_id"]) for group in groups]
                and all(group["state"].upper() == "HEALTHY" and len(group["replicas"]) == 3 for group in groups)
            )

        require_setup(wait_until(is_settled, timeout_seconds), f"the groups did not settle: {groups}")
        return groups

    def list_unhealthy_shards(self, connect: str | None = None) -> list[dict[str, Any]]:
        return [
            {name: shard[name] for name in ("id", "state", "replicas", "causes")}
            for shard in self.get_status(connect)["shards"]
            if shard["state"].upper() != "HEALTHY"
        ]

    def wait_until_healthy(self, timeout_seconds: float = 60) -> None:
        if not wait_until(lambda: self.run_command("status", "--check-shards")[0] == 0, timeout_seconds):
            raise SetupError(f"unhealthy shards after {timeout_seconds} s: {self.list_unhealthy_shards()}")


class ManualCluster(ProcessCluster):
    """Starts nothing before initialize(), so that a script can prepare disks and options. Replies are bytes."""

    initial_heap_mb, returns_bytes = 256, True
    reply_timeout_seconds, stop_timeout_seconds, command_timeout_seconds = 30, 90, 120

    def __init__(self, server_count: int = 3, port_offset: int = 0) -> None:
        super().__init__(("abc" * server_count)[:server_count], 0, port_offset=port_offset)

    def start_servers(self) -> None:
        pass

    def format_seeds(self, server: Server) -> str:
        return ",".join(other.address for other in self.list_servers()[:3] if other is not server)

    def initialize(self, *options: object) -> None:
        super().start_servers()
        exit_code, output = self.run_command("init", "--timeout-seconds", 30, *options)
        if exit_code or not self.wait_until_ready(60):
            raise SetupError(f"the cluster did not become ready: {output} {self[1].read_log()[-1000:]}")

    def wait_until_ready(self, timeout_seconds: float) -> bool:
        return wait_until(lambda: all(server.is_ready() for server in self.list_servers()), timeout_seconds)


KEYS = [f"key:{index}" for index in range(200)]


def write_keys(server: Server, value: str) -> None:
    command = ["MSET", *(part for key in KEYS for part in (key, value))]
    require_setup(wait_until(lambda: server.connect_when_listening().call(*command) == "OK", 30), "MSET failed")


def has_keys(server: Server, value: str) -> bool:
    try:
        return bool(server.connect().call("MGET", *KEYS) == [value] * len(KEYS))
    except OSError:
        return False


def try_command(server: Server, *command: object) -> Any:
    """Returns the reply, or a RespError if the connection fails."""
    try:
        with closing(server.connect(8)) as connection:
            return connection.call(*command)
    except OSError as error:
        return RespError(f"CONNECTION {error}")


def wait_for_reply(server: Server, timeout_seconds: float, *command: object) -> Any:
    """Returns the first reply that is no error, or the last error after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while isinstance(reply := try_command(server, *command), RespError) and time.monotonic() < deadline:
        time.sleep(0.3)
    return reply
