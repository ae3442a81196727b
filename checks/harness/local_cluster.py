"""A cluster of `probekv cluster start`."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

from checks.harness import java, pages
from checks.harness.script import (
    SetupError,
    get_base_port,
    get_launcher,
    record_diagnostic,
    record_status,
    require_setup,
    wait_or_fail,
    wait_until,
)
from checks.harness.wall_clock import create_clock_environment, delete_clock_files

BALANCING_TIMEOUT_SECONDS = 30
RECORDED_COMMAND_COUNT = 4


class CommandProcess(subprocess.Popen[bytes]):
    """A process whose stdout and stderr go to a new file in directory."""

    def __init__(self, command: Sequence[str | bytes], directory: str, **options: Any) -> None:
        with tempfile.NamedTemporaryFile(dir=directory, suffix=".out", delete=False) as output:
            self.output_path = Path(output.name)
            super().__init__(command, stdout=output, stderr=output, **options)

    def read_output(self) -> str:
        return self.output_path.read_text(errors="replace").strip()

    def kill_when(self, condition: Callable[[], object], description: str) -> None:
        self.pause_when(condition, description)
        self.kill()

    def pause_when(self, condition: Callable[[], object], description: str) -> None:
        """Runs the process in steps of 20 ms, so that it cannot finish while condition is being checked."""

        def run_step() -> object:
            self.send_signal(signal.SIGCONT)
            time.sleep(0.02)
            self.send_signal(signal.SIGSTOP)
            return condition()

        require_setup(wait_until(run_step, 120, interval_seconds=0), f"timeout while waiting for {description}")


def parse_status(output: str) -> Any:
    """Returns the report in the output of `status --json`, which may also have log lines."""
    return json.JSONDecoder().raw_decode(output[output.index("{") :])[0]


class LocalCluster:
    """Runs for the length of a with block. Methods take the index of a server, which is its id minus 1."""

    def __init__(
        self,
        *options: object,
        heap_mb: int = 512,
        loop_count: int = 1,
        port_offset: int = 0,
        launcher: str | None = None,
        uses_tls: bool = False,
        uses_optimizing_jit: bool = False,
    ) -> None:
        self.launcher, self.base_port = launcher or get_launcher(), get_base_port() + port_offset
        self.options = ("--loops", loop_count, "--heap-mb", heap_mb, *options)
        self.uses_tls, self.uses_optimizing_jit = uses_tls, uses_optimizing_jit
        self.commands: list[subprocess.Popen[Any]] = []

    def __enter__(self) -> Self:
        self.root = tempfile.mkdtemp(prefix="probekv-check-")
        self.directory, self.certificate_directory = self.root + "/cluster", self.root + "/certs"
        try:
            if self.uses_tls:
                self.run_command("certs", "create", "--dir", self.certificate_directory, "--hosts", "127.0.0.1")
                self.options += ("--server-option", f"tls-dir={self.certificate_directory}/server")
            self.start_servers("--base-port", self.base_port, *self.options)
            if not any("no-balancing" in str(option) for option in self.options):
                wait_until(self.are_leaders_balanced, BALANCING_TIMEOUT_SECONDS)
        except BaseException as error:
            self.__exit__(type(error))
            raise
        self.ports = [int(server["resp_address"].split(":")[1]) for server in self.servers]
        self.addresses = ",".join(server["address"] for server in self.servers)
        return self

    def __exit__(self, error_type: object = None, *_: object) -> None:
        self.record_diagnostics(includes_status=error_type is not None)
        for process in self.commands:
            process.kill()
            process.wait()
            delete_clock_files(process.pid)
        if Path(self.directory, "cluster.json").exists():
            for index in range(len(self.servers)):
                self.send_signal(index, signal.SIGKILL)
        time.sleep(0.5)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for log_path in Path(self.directory).glob("server-*.log"):
                shutil.copy(log_path, Path(log_directory, f"{self.base_port}-{log_path.name}"))
        for path in Path(self.root).rglob("identity.properties"):
            for cluster_id in re.findall(r"cluster_id=(\w+)", path.read_text()):
                for counter_path in Path("/dev/shm").glob(f"probekv-{cluster_id}-*"):
                    counter_path.unlink(missing_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def record_diagnostics(self, includes_status: bool) -> None:
        for path in sorted(Path(self.directory).glob("server-*.log")):
            record_diagnostic(f"{path.name} of the cluster at port {self.base_port}", path.read_text(errors="replace"))
        for process in self.commands[-RECORDED_COMMAND_COUNT:]:
            if isinstance(process, CommandProcess) and process.output_path.exists():
                record_diagnostic(f"exit code {process.poll()} of {process.args!r}", process.read_output())
        if includes_status and Path(self.directory, "cluster.json").exists():
            options = ("--tls-dir", f"{self.certificate_directory}/users/admin") if self.uses_tls else ()
            record_status(self.launcher, ",".join(server["address"] for server in self.servers), *options)

    @property
    def servers(self) -> list[dict[str, Any]]:
        return list(json.loads(Path(self.directory, "cluster.json").read_text())["servers"])

    def start_command(
        self,
        *arguments: object,
        java_options: str = "-Xmx512m",
        environment: Mapping[str, str] | None = None,
        wrapper: Iterable[str] = (),
    ) -> CommandProcess:
        parts = [argument if isinstance(argument, bytes) else str(argument) for argument in arguments]
        variables = java.create_environment(java_options, environment, self.uses_optimizing_jit)
        process = CommandProcess([*wrapper, self.launcher, *parts], self.root, env=variables)
        self.commands.append(process)
        return process

    def run_command(
        self, *arguments: object, check: bool = True, timeout_seconds: float = 180, **options: Any
    ) -> tuple[int, str]:
        """Returns the exit code and the output."""
        process = self.start_command(*arguments, **options)
        if process.wait(timeout_seconds) and check:
            output = process.read_output()[-1500:]
            raise RuntimeError(f"probekv {arguments[0]} exited with {process.returncode}: {output}")
        return process.returncode, process.read_output()

    def start_continuous_backup(self, path: object, **options: Any) -> CommandProcess:
        process = self.start_command("backup", "--connect", self.addresses, "--continuous", path, **options)
        wait_or_fail(lambda: "restorable from" in process.read_output(), 90, "a restorable continuous backup")
        return process

    def start_java(self, source_name: str, *arguments: object) -> subprocess.Popen[str]:
        process = java.start_java(source_name, *arguments, launcher=self.launcher)
        self.commands.append(process)
        return process

    def start_servers(self, *options: object, **command_options: Any) -> tuple[int, str]:
        """Starts the servers that are stopped."""
        arguments = ("cluster", "start", "--dir", self.directory, *options)
        return self.run_command(*arguments, java_options="", **command_options)

    def start_server(self, index: int) -> None:
        """Starts one server, and does not fail if it stays unready."""
        self.start_servers("--server", self.servers[index]["id"], check=False)

    def set_clock_offset(self, index: int, offset_seconds: float) -> None:
        """Takes effect within 1 s on a server of start_server_with_clock."""
        Path(self.root, "clock.tmp").write_text(f"{offset_seconds:+}\n")
        Path(self.root, "clock.tmp").replace(Path(self.root, f"clock-{index}"))

    def start_server_with_clock(
        self, index: int, offset_seconds: float, *options: object, heap_mb: int = 384
    ) -> CommandProcess:
        """Starts a stopped server under libfaketime, which offsets only that process's wall clock."""
        server = self.servers[index]
        self.set_clock_offset(index, offset_seconds)
        return self.start_command(
            *("server", "--data-dir", server["data_dir"], "--zone", server["zone"], "--listen", server["address"]),
            *("--loops", 1, "--exit-with-pid", os.getpid(), *options),
            *(["--standalone"] if len(self.servers) == 1 else []),
            java_options=f"-Xms256m -Xmx{heap_mb}m",
            environment=create_clock_environment(Path(self.root, f"clock-{index}")),
        )

    def wait_until_ready(self, index: int) -> None:
        address = self.servers[index]["http_address"]
        is_ready = wait_until(lambda: pages.fetch_page(address, "/ready", 5)[0] == 200, 90)
        require_setup(is_ready, f"server {index + 1} was not ready within 90 s")

    def is_running(self, index: int) -> bool:
        try:
            return self.root.encode() in Path(f"/proc/{self.servers[index]['pid']}/cmdline").read_bytes()
        except OSError:
            return False

    def send_signal(self, index: int, signal_number: int) -> None:
        if self.is_running(index):
            with suppress(ProcessLookupError):
                os.kill(self.servers[index]["pid"], signal_number)

    def stop_server(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(index, signal_number)
        wait_until(lambda: not self.is_running(index), 30, 0.05)
        time.sleep(0.2)

    def block_peers(self, index: int, peer_indexes: Sequence[int]) -> None:
        """Drops what server index sends to peer_indexes. An empty list restores its links."""
        path = Path(self.directory, f"server-{self.servers[index]['id']}.blocked")
        if peer_indexes:
            path.write_text("".join(f"{self.servers[peer]['id']}\n" for peer in peer_indexes))
        else:
            path.unlink(missing_ok=True)

    def read_log(self, index: int) -> str:
        return Path(self.directory, f"server-{self.servers[index]['id']}.log").read_text(errors="replace")

    def get_status(self) -> Any:
        arguments = ("status", "--connect", self.addresses, "--json")
        return parse_status(self.run_command(*arguments, check=False, environment=java.create_environment())[1])

    def are_leaders_balanced(self) -> bool:
        """A server that starts late misses its elections. Balancing corrects that, and aborts open transactions."""
        counts = [count for count in self.read_metric("replication_leaders") if count is not None] or [0]
        counts[counts.index(max(counts))] -= 1  # The placement group has no load.
        return max(counts) - min(counts) <= 1

    def spread_leaders(self) -> list[dict[str, Any]]:
        """Gives each of three servers an equal share of the shards' leaderships, and returns the shards' status."""
        for _attempt in range(10):
            shards: list[dict[str, Any]] = self.get_status()["shards"][1:]
            led_shards = {
                item["id"]: [shard["id"] for shard in shards if shard["leader_id"] == item["id"]]
                for item in self.servers
            }
            receiver_id, *_, sender_id = sorted(led_shards, key=lambda server_id: len(led_shards[server_id]))
            if len(led_shards[sender_id]) - len(led_shards[receiver_id]) > 1:
                options = ("--shards", led_shards[sender_id][0], "--server", receiver_id)
                self.run_command("transfer-leader", "--connect", self.addresses, *options)
            elif all(shard["leader_id"] for shard in shards):
                return shards
        raise SetupError(f"the leaderships are uneven after 10 transfers: {led_shards}")

    def read_metric(self, name: str, timeout_seconds: float = 5) -> list[float | None]:
        """Returns the sum of the series of probekv_NAME for each server, or None if it does not answer."""
        return [pages.read_metric(item["http_address"], f"probekv_{name}", timeout_seconds) for item in self.servers]

    def sum_metric(self, name: str) -> float:
        """Returns the sum of the series of probekv_NAME over the servers that answer."""
        return sum(filter(None, self.read_metric(name, 3)))

    def create_tls_context(self, user: str | None = None) -> ssl.SSLContext:
        """Returns a client context with the certificate of user, or without a certificate."""
        context = ssl.create_default_context(cafile=f"{self.certificate_directory}/server/ca.crt")
        if user:
            directory = f"{self.certificate_directory}/users/{user}"
            context.load_cert_chain(f"{directory}/tls.crt", f"{directory}/tls.key")
        return context


SMALL_DISK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>
int statvfs64(const char *path, struct statvfs64 *result) {
  int status = ((int (*)(const char *, struct statvfs64 *))dlsym(RTLD_NEXT, "statvfs64"))(path, result);
  if (status == 0) result->f_bavail = result->f_bfree = (1 << 30) / result->f_frsize;
  return status;
}
int statvfs(const char *path, struct statvfs *result) { return statvfs64(path, (struct statvfs64 *)result); }
"""


class SmallDiskCluster(LocalCluster):
    """Its servers see 1 GiB of free space."""

    def start_servers(self, *options: object, **command_options: Any) -> tuple[int, str]:
        library = self.root + "/small_disk.so"
        command = ["gcc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"]
        subprocess.run(command, input=SMALL_DISK_SOURCE.encode(), check=True)
        return super().start_servers(*options, environment={"LD_PRELOAD": library}, **command_options)
