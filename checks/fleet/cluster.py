"""Server processes on loopback, operated only through documented commands and files."""

import asyncio
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from pathlib import Path

from .events import EventLog, JsonObject

ZONES = "abc"
PORTS_PER_SERVER = 10
REBUILD_DELAY_S = 20
OPERATION_TIMEOUT_S = 60
POLL_INTERVAL_S = 0.25
# The optimizing compilers of 24 JVMs saturate 12 CPUs for over a minute.
JVM_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
SERVER_HEAP_MB = 512
COMMAND_HEAP_MB = 1536
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def prepare_run(launcher: Path, output_directory: Path, ports: range) -> None:
    # If a port were in use, the commands would reach a server of another cluster.
    for port in ports:
        socket.create_server(("127.0.0.1", port)).close()
    output_directory.mkdir(parents=True)
    # The launcher of a checkout builds on its first call.
    subprocess.run([launcher, "--version"], check=True)


async def wait_until(description: str, condition: Callable[[], Awaitable[object]]) -> None:
    deadline_s = time.monotonic() + OPERATION_TIMEOUT_S
    while not await condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"expected within {OPERATION_TIMEOUT_S} s: {description}")
        await asyncio.sleep(POLL_INTERVAL_S)


@dataclass(eq=False)
class Server:
    port: int
    zone: str
    data_directory: Path
    # 0 until `status` lists the server.
    server_id: int = 0
    process: subprocess.Popen[bytes] | None = None
    # False from the start of a fault until the server is ready again.
    is_available: bool = False
    environment: dict[str, str] = field(default_factory=dict)

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.port}"

    async def fetch_endpoint(self, path: str) -> str | None:
        """Returns None unless the HTTP status is 200."""

        def read_body() -> str:
            with HTTP_CLIENT.open(f"http://127.0.0.1:{self.port + 2}{path}", timeout=5) as response:
                return str(response.read().decode())

        try:
            return await asyncio.to_thread(read_body)
        except OSError:
            return None

    async def check_ready(self) -> bool:
        return await self.fetch_endpoint("/ready") is not None

    async def fetch_metric(self, prefix: str) -> float:
        """Returns the sum of the series that start with `probekv_` and `prefix`."""
        text = await self.fetch_endpoint("/metrics")
        if text is None:
            raise OSError(f"server {self.address} did not serve /metrics")
        lines = [line for line in text.splitlines() if line.startswith(f"probekv_{prefix}")]
        return sum(float(line.split()[-1]) for line in lines)

    def send_signal(self, signal_number: int) -> None:
        if not self.process:
            raise ProcessLookupError(f"server {self.address} is not running")
        self.process.send_signal(signal_number)

    def block_peers(self, peers: list["Server"]) -> None:
        text = "".join(f"{peer.server_id}\n" for peer in peers)
        self.data_directory.with_suffix(".blocked").write_text(text)


async def sum_metric(servers: list[Server], prefix: str) -> float:
    return sum(await asyncio.gather(*(server.fetch_metric(prefix) for server in servers)))


class Cluster:
    def __init__(
        self, launcher: Path, directory: Path, base_port: int, log: EventLog, seed: int
    ) -> None:
        directory.mkdir()
        self.log = log
        self.random = random.Random(seed)
        self.servers: list[Server] = []
        # Shared with the recorder, whose clients also send to servers that have a fault.
        self.member_addresses: list[str] = []
        self._launcher = launcher
        self._directory = directory
        self._next_port = base_port
        self._cluster_id = ""
        self._processes: list[subprocess.Popen[bytes]] = []

    def close(self) -> None:
        """Kills the processes, and deletes the data directories and sync counters. Logs stay."""
        for server in self.servers:
            self._record_liveness(server)
        for process in self._processes:
            process.kill()
            process.wait()
        for path in self._directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
        self.delete_sync_counters("*")

    def delete_sync_counters(self, server_id_pattern: str) -> None:
        for path in Path("/dev/shm").glob(f"probekv-{self._cluster_id}-{server_id_pattern}.v1"):
            path.unlink()

    def list_available(self) -> list[Server]:
        return [server for server in self.servers if server.is_available]

    def get_server(self, server_id: int) -> Server:
        return {server.server_id: server for server in self.servers}[server_id]

    def create_server(self, zone: str | None = None) -> Server:
        zone = zone or ZONES[len(self.servers) % len(ZONES)]
        server = Server(self._next_port, zone, self._directory / f"server-{self._next_port}")
        self._next_port += PORTS_PER_SERVER
        self.servers.append(server)
        return server

    async def initialize_servers(self, server_count: int) -> None:
        while len(self.servers) < server_count:
            self.create_server()
        for server in self.servers:
            self.start_server(server)
        result = await self.run_command("init", servers=self.servers)
        if result["exit_code"]:
            raise OSError(f"init failed: {result}")
        for index, server in enumerate(self.servers):
            server.server_id = index + 1
            self.member_addresses.append(server.address)
        await self.wait_until_ready(self.servers, recovery_s=0)
        self._cluster_id = (await self.fetch_status())["cluster_id"]

    def start_server(self, server: Server) -> None:
        """Gives the server one seed: a random available member, if there is any."""
        blocked_file = server.data_directory.with_suffix(".blocked")
        arguments: list[object] = ["server", "--data-dir", server.data_directory]
        arguments += ["--zone", server.zone, "--listen", server.address, "--zone-rtt-ms", 2]
        arguments += ["--rebuild-delay-ms", REBUILD_DELAY_S * 1000]
        arguments += ["--blocked-peers-file", blocked_file, "--exit-with-pid", os.getpid()]
        if seeds := self.list_available():
            arguments += ["--seeds", self.random.choice(seeds).address]
        log_file = server.data_directory.with_suffix(".log")
        server.process = self._start_process(
            arguments, SERVER_HEAP_MB, log_file, log_file, **server.environment
        )

    async def stop_servers(
        self, servers: list[Server], recovery_s: float, signal_number: int = signal.SIGKILL
    ) -> None:
        self.set_availability(servers, False, recovery_s)
        running = [server for server in servers if server.process]
        for server in running:
            self._record_liveness(server)
            server.send_signal(signal_number)
        for server in running:
            assert server.process
            await asyncio.to_thread(server.process.wait, OPERATION_TIMEOUT_S)
            server.process = None

    async def restart_servers(self, servers: list[Server], recovery_s: float) -> None:
        for server in servers:
            self.start_server(server)
        await self.wait_until_ready(servers, recovery_s)

    async def wait_until_ready(self, servers: list[Server], recovery_s: float) -> None:
        for server in servers:
            await wait_until(f"server {server.address} is ready", server.check_ready)
        self.set_availability(servers, True, recovery_s)

    def set_availability(
        self, servers: list[Server], is_available: bool, recovery_s: float
    ) -> None:
        """Records the start or end of a fault. Payments may fail for the next `recovery_s`."""
        for server in servers:
            server.is_available = is_available
        absent_ids = [server.server_id for server in self.servers if not server.is_available]
        self.log.add_event("availability", absent_ids=absent_ids, recovery_s=recovery_s)

    async def run_command(
        self, *arguments: object, servers: list[Server] | None = None
    ) -> JsonObject:
        """Connects to `servers`, by default the available ones."""
        addresses = ",".join(server.address for server in servers or self.list_available())
        output_file = self._directory / f"{arguments[0]}-{len(self._processes)}.out"
        error_file = output_file.with_suffix(".err")
        started_s = time.monotonic()
        process = self._start_process(
            [*arguments, "--connect", addresses], COMMAND_HEAP_MB, output_file, error_file
        )
        while process.poll() is None:
            await asyncio.sleep(0.05)
        result = {
            "command": " ".join(map(str, arguments)),
            "exit_code": process.returncode,
            "duration_s": round(time.monotonic() - started_s, 1),
            "output": output_file.read_text(),
            "error": error_file.read_text()[-2000:],
        }
        output_file.unlink()
        error_file.unlink()
        return result

    async def fetch_status(self) -> JsonObject:
        result = await self.run_command("status", "--json")
        if result["exit_code"]:
            raise OSError(f"status failed: {result['error']}")
        status: JsonObject = json.loads(result["output"])
        self.log.add_event("status", **status)
        return status

    def _record_liveness(self, server: Server) -> None:
        if server.process:
            self.log.add_event("liveness", address=server.address, exit_code=server.process.poll())

    def _start_process(
        self,
        arguments: list[object],
        heap_mb: int,
        output_file: Path,
        error_file: Path,
        **variables: str,
    ) -> subprocess.Popen[bytes]:
        environment = (
            os.environ | variables | {"PROBEKV_JAVA_OPTS": f"{JVM_OPTIONS} -Xmx{heap_mb}m"}
        )
        environment.pop("PROBEKV_TLS_DIR", None)
        with output_file.open("ab") as output, error_file.open("ab") as error:
            process = subprocess.Popen(
                [self._launcher, *map(str, arguments)], stdout=output, stderr=error, env=environment
            )
        self._processes.append(process)
        return process
