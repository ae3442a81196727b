#!/usr/bin/env python3
"""Runs a sustained trial, samples the machine twice a second, and describes the worst seconds.

Usage: sample-stalls.py RATE MINUTE_COUNT [bench options]
Environment: SERVER_CPUS (0-11), GENERATOR_CPUS (16-31), and CONTINUE_AFTER_MISS.
A sample has MB read, written and discarded a second, thousands of page faults, the disk's write
queue, CPU time in cores by state and thread, and the longest safepoints in ms.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, TextIO

Counters = defaultdict[str, float]
DISK_FIELDS = (("rMB", 5, 2048), ("wMB", 9, 2048), ("wq", 10, 1000), ("dMB", 16, 2048))
CPU_FIELDS = (("sys", 3), ("idle", 4), ("idle", 5), ("steal", 8))
STALL_PATTERN = r"(\d\d):(\d\d):(\d\d\.\d+).*StallReporter - A (\w+).* took (\d+) ms"


def read_text(path: Path) -> str:
    try:
        return path.read_text(errors="replace")
    except OSError:
        return ""


class Sampler:
    """Samples of the machine and of the servers whose command lines contain output_directory."""

    def __init__(self, output_directory: Path) -> None:
        self.output_directory = output_directory
        self.server_logs: dict[str, TextIO] = {}
        self.samples: list[tuple[float, float, Counters]] = []
        self.previous_values: dict[tuple[str, str], float] = {}
        self.previous_time = time.time()

    def open_server_logs(self) -> None:
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            command = read_text(path)
            if "ServerMain" in command and str(self.output_directory) in command:
                self.server_logs[path.parent.name] = (path.parent / "fd/2").open(errors="replace")

    def read_counters(self) -> dict[tuple[str, str], float]:
        """Returns cumulative values by name and source."""
        values = {}
        for fields in map(str.split, read_text(Path("/proc/diskstats")).splitlines()):
            if re.fullmatch(r"vd.|sd.|nvme\dn\d", fields[2]):
                values.update({(name, fields[2]): int(fields[i]) / divisor for name, i, divisor in DISK_FIELDS})
        for fields in map(str.split, read_text(Path("/proc/stat")).splitlines()[1:13]):
            values.update({(name, f"{fields[0]}.{i}"): int(fields[i]) / 100 for name, i in CPU_FIELDS})
        for path in (path for pid in self.server_logs for path in Path(f"/proc/{pid}/task").glob("*/stat")):
            head, _, tail = read_text(path).rpartition(") ")
            if fields := tail.split():
                name = re.sub(r"probekv-|[\d# -]", "", head.partition("(")[2])[:11]
                values["t:" + name, str(path)] = (int(fields[11]) + int(fields[12])) / 100
                values["kflt", str(path)] = int(fields[7]) / 1000
        return values

    def record_sample(self) -> None:
        if len(self.server_logs) < 3:
            self.open_server_logs()
        try:
            values = self.read_counters()
        except OSError:  # A server has exited.
            return
        now = time.time()
        deltas: Counters = defaultdict(float)
        for key, value in values.items():
            deltas[key[0]] += value - self.previous_values.get(key, value)
        self.samples.append((self.previous_time, now, deltas))
        self.previous_time, self.previous_values = now, values

    def list_safepoints(self, start_time: float, end_time: float) -> list[str]:
        """Returns the longest first, with the prefix s for a server and c for the generator."""
        pauses = [
            (int(nanos) // 10**6, ("s" if path.stem in self.server_logs else "c") + name.replace("G1", "")[:4])
            for path in self.output_directory.glob("*.gc")
            for millis, name, nanos in re.findall(r'\[(\d+)ms\] Safepoint "(\w+)".*Total: (\d+) ns', read_text(path))
            if start_time <= int(millis) / 1000 < end_time
        ]
        return [f"{name}{millis}" for millis, name in sorted(pauses, reverse=True)]

    def format_interval(self, start_time: float, end_time: float) -> str:
        selected = [sample for sample in self.samples if start_time <= (sample[0] + sample[1]) / 2 < end_time]
        duration = sum(sample[1] - sample[0] for sample in selected)
        rates: Counters = defaultdict(float)
        for _, _, deltas in selected:
            for name, value in deltas.items():
                rates[name] += value / duration
        threads = sorted((name for name in rates if name.startswith("t:")), key=lambda name: -rates[name])
        return " ".join(
            [f"{name}{rates[name]:.0f}" for name in ("rMB", "wMB", "dMB", "kflt")]
            + [f"{name}{rates[name]:.1f}" for name in ("wq", "idle", "steal", "sys")]
            + [f"{name[2:]}{rates[name]:.1f}" for name in threads[:6] if rates[name] >= 0.15]
            + self.list_safepoints(start_time, end_time)[:2]
        )

    def list_stalls(self, start_time: float) -> list[str]:
        """Returns each logged stall as its operation, its duration in ms, and its second."""
        stalls = []
        for log in self.server_logs.values():
            for hour, minute, second, name, millis in re.findall(STALL_PATTERN, log.read()):
                second_of_day = int(hour) * 3600 + int(minute) * 60 + float(second)
                stalls.append(f"{name}{millis}@{(second_of_day - start_time + 600) % 86400 - 600:.0f}")
        return stalls


def print_report(report: dict[str, Any], sampler: Sampler, start_time: float) -> None:
    print("stalls", *sampler.list_stalls(start_time)[:14])
    print("mean", sampler.format_interval(start_time, start_time + report["seconds"]))
    p99s = [round(entry["p99_ms"]) for entry in report["timeline"]]
    worst_seconds: list[int] = []
    for second in sorted(range(len(p99s)), key=lambda second: -p99s[second]):
        if len(worst_seconds) < 4 and p99s[second] > 40 and all(abs(second - other) > 3 for other in worst_seconds):
            worst_seconds.append(second)
            samples = sampler.format_interval(start_time + second - 0.5, start_time + second + 1)
            print(f"@{second}", "/".join(map(str, p99s[max(0, second - 2) : second + 3])), samples)
    print("max p99 per 10 s", *(max(p99s[index : index + 10]) for index in range(0, len(p99s), 10)))
    for step in report["steps"] or [report]:
        print(
            "ok" if step["slo_met"] else "MISS",
            "{p50_ms:.1f}/{p99_ms:.1f}/{p999_ms:.0f}".format_map(step),
            "LIMITED" * step["generator_limited"],
        )
    print(*(f"{name} {report[name]}" for name in ("seconds", "failed", "server_cpu_us_per_txn", "seed", "audit")))


def run_trial(output_directory: Path) -> None:
    java_options = f" -Xlog:gc,safepoint:file={output_directory}/%p.gc:timemillis"
    command = [
        *("taskset", "-c", os.environ.get("GENERATOR_CPUS", "16-31")),
        *(str(Path(__file__).resolve().parents[2] / "bin/probekv"), "bench", "--json", "--warmup-seconds=30"),
        f"--cpus={os.environ.get('SERVER_CPUS', '0-11')}",
        "--rate=" + ",".join([f"{sys.argv[1]}:60"] * int(sys.argv[2])),
        f"--result-file={output_directory}/result",
        *([] if os.environ.get("CONTINUE_AFTER_MISS") else ["--stop-on-miss"]),
        *sys.argv[3:],
    ]
    environment = os.environ | {"PROBEKV_JAVA_OPTS": os.environ.get("PROBEKV_JAVA_OPTS", "") + java_options}
    sampler = Sampler(output_directory)
    with (output_directory / "stdout").open("w") as stdout, (output_directory / "stderr").open("w") as stderr:
        process = subprocess.Popen(command, stdout=stdout, stderr=stderr, env=environment)
        while process.poll() is None:
            time.sleep(0.5)
            sampler.record_sample()
    output_lines = read_text(output_directory / "stdout").splitlines()
    if not output_lines:
        sys.exit(read_text(output_directory / "stderr")[-1500:])
    result_lines = read_text(output_directory / "result").splitlines()
    start = [json.loads(line) for line in result_lines if "start_epoch_ms" in line][-1]
    start_time = start["start_epoch_ms"] / 1000 + start["steps"][1]["start_second"]
    print_report(json.loads(output_lines[-1]), sampler, start_time)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        run_trial(Path(directory))
