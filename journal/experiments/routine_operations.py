"""Runs a routine operation under payments, and prints each second's p99 and failures.

Usage: routine_operations.py LAUNCHER OPERATION RATE SECONDS FIRST_CPU CPUS_PER_SERVER BASE_PORT [NEXT_LAUNCHER]

OPERATION is restart (three servers), restart-zones, remove (six servers) or add (three, then six).
Each server has its own CPUs, and the load generator has the next four. A restart uses NEXT_LAUNCHER.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LAUNCHER, OPERATION = sys.argv[1:3]
RATE, SECONDS, FIRST_CPU, CPUS_PER_SERVER, BASE_PORT = map(int, sys.argv[3:8])
NEXT_LAUNCHER = sys.argv[8] if len(sys.argv) > 8 else LAUNCHER
MAX_SERVER_COUNT = 3 if OPERATION == "restart" else 6
FIRST_SERVER_COUNT = 3 if OPERATION == "add" else MAX_SERVER_COUNT
ADDRESSES = [f"127.0.0.1:{BASE_PORT + 10 * index}" for index in range(MAX_SERVER_COUNT)]
SEEDS = ",".join(ADDRESSES[:3])
COUNTER_DIRECTORY = tempfile.TemporaryDirectory(dir="/dev/shm")
processes: list[subprocess.Popen[bytes]] = []


def start_process(
    first_cpu: int, cpu_count: int, java_options: str, log_path: Path, arguments: list[str]
) -> subprocess.Popen[bytes]:
    with log_path.open("a") as log:
        process = subprocess.Popen(
            ["taskset", "-c", f"{first_cpu}-{first_cpu + cpu_count - 1}", *arguments],
            stdout=log,
            stderr=log,
            env=dict(os.environ, PROBEKV_JAVA_OPTS=java_options),
        )
    processes.append(process)
    return process


def start_server(directory: Path, index: int, launcher: str) -> subprocess.Popen[bytes]:
    options = f"--data-dir {directory}/{index} --sync-counter-dir {COUNTER_DIRECTORY.name} --zone {'abc'[index % 3]}"
    arguments = f"{launcher} server {options} --listen {ADDRESSES[index]} --seeds {SEEDS}".split()
    first_cpu = FIRST_CPU + index * CPUS_PER_SERVER
    return start_process(first_cpu, CPUS_PER_SERVER, "-Xms2g -Xmx2g", directory / f"{index}.log", arguments)


def start_command(
    log_path: Path, arguments: str, java_options: str = "-Xmx256m -XX:TieredStopAtLevel=1"
) -> subprocess.Popen[bytes]:
    first_cpu = FIRST_CPU + MAX_SERVER_COUNT * CPUS_PER_SERVER
    return start_process(first_cpu, 4, java_options, log_path, [NEXT_LAUNCHER, *arguments.split()])


def run_operation(directory: Path) -> None:
    log_path, bench_path = directory / "commands.log", directory / "bench.log"
    servers = [start_server(directory, index, LAUNCHER) for index in range(FIRST_SERVER_COUNT)]
    founders = ",".join(ADDRESSES[:FIRST_SERVER_COUNT])
    while start_command(log_path, f"init --connect {founders}").wait():
        assert all(server.poll() is None for server in servers), (directory / "0.log").read_text()
    options = f"--customers 200000 --merchants 20000 --warmup-seconds 15 --rate {RATE}:{SECONDS}"
    bench = start_command(bench_path, f"bench --connect {SEEDS} {options}", "-Xms3g -Xmx3g")
    while not (match := re.search(r"step 1 starts at Unix time ([\d.]+)", bench_path.read_text())):
        assert bench.poll() is None, bench_path.read_text()
        time.sleep(0.2)
    start_time = float(match[1])
    time.sleep(max(0.0, start_time + 2 - time.time()))
    start_command(directory / "status.log", f"status --connect {SEEDS} --json").wait()
    events = []
    if OPERATION == "remove":
        for command in [start_command(log_path, f"remove --connect {SEEDS} --server {i}") for i in (4, 5, 6)]:
            events.append(f"exit {command.wait()} at {time.time() - start_time:.0f}")
    elif OPERATION == "add":
        servers += [start_server(directory, index, LAUNCHER) for index in (3, 4, 5)]
    for zone_index in range(3 if OPERATION.startswith("restart") else 0):
        events.append(f"stop at {time.time() - start_time:.0f}")
        indexes = range(zone_index, MAX_SERVER_COUNT, 3)
        for index in indexes:
            servers[index].terminate()
        for index in indexes:
            servers[index].wait()
            servers[index] = start_server(directory, index, NEXT_LAUNCHER)
        while bench.poll() is None and start_command(log_path, f"status --connect {SEEDS} --check-shards").wait():
            time.sleep(0.5)
    events.append(f"done at {time.time() - start_time:.0f}")
    bench.wait()
    report = bench_path.read_text()
    rows = re.findall(r"^ *\d+ s .* p99 +(\d+).* failed (\d+)", report, re.MULTILINE)
    slow_count = sum(path.read_text().count("is slow, judged") for path in directory.glob("?.log"))
    print(OPERATION, *events, f"slow verdicts {slow_count}", sep="; ")
    print(*re.findall(r"loops are \d+% busy", (directory / "status.log").read_text()))
    print(*(p99 if failed == "0" else f"{p99}/{failed}" for p99, failed in rows))
    print(*re.findall(r"\S+ failed,|Audit: \w+", report))


if __name__ == "__main__":
    with COUNTER_DIRECTORY, tempfile.TemporaryDirectory() as directory_name:
        try:
            run_operation(Path(directory_name))
        finally:
            for started in processes:
                started.kill()
                started.wait()
