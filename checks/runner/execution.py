"""Runs one job, and judges its result."""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import StrEnum
from functools import cache
from pathlib import Path

from checks.harness.script import HOLDS_EXIT_CODE, SHOWS_EXIT_CODE
from checks.runner.jobs import Job
from checks.runner.scheduler import Assignment

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
MIN_TIMEOUT_SECONDS = 600
TMPFS_DIRECTORY, MIN_TMPFS_FREE_BYTES = "/dev/shm", 32 << 30


class Verdict(StrEnum):
    HOLDS = "HOLDS"
    SHOWS = "SHOWS"
    SETUP = "SETUP"


@dataclass(frozen=True)
class JobResult:
    job: Job
    verdict: Verdict
    output: str
    seconds: float
    cpu_seconds: float
    memory_gb: float

    def format_summary(self) -> str:
        usage = f"{self.seconds:.0f} s, {self.cpu_seconds:.0f} CPU s, {self.memory_gb:.1f} GB"
        return f"{self.verdict} {self.job.name} ({usage}): {''.join(self.output.splitlines()[-1:])[:220]}"


def get_verdict(exit_code: int | None, output: str) -> Verdict:
    """exit_code is None after a timeout. An uncaught exception of a script's main thread also exits with 1."""
    thread_error_count = len(re.findall(r"^Exception in thread Thread", output, re.M))
    if exit_code is None or len(re.findall(r"^Traceback", output, re.M)) > thread_error_count:
        return Verdict.SETUP
    return {HOLDS_EXIT_CODE: Verdict.HOLDS, SHOWS_EXIT_CODE: Verdict.SHOWS}.get(exit_code, Verdict.SETUP)


@cache
def get_idle_command() -> list[str]:
    """Returns the prefix of a command that every other process preempts, so that it cannot cause their timeouts."""
    command = ["chrt", "--idle", "0"]
    return ["nice", "-n", "19"] if subprocess.run([*command, "true"], check=False).returncode else command


def select_temporary_root(job: Job) -> str | None:
    """Returns None for the default. Dozens of clusters on one disk wait for it more than for the CPUs."""
    if not job.allows_tmpfs or not os.path.isdir(TMPFS_DIRECTORY):
        return None
    status = os.statvfs(TMPFS_DIRECTORY)
    is_usable = status.f_bavail * status.f_frsize >= MIN_TMPFS_FREE_BYTES and not status.f_flag & os.ST_NOEXEC
    return TMPFS_DIRECTORY if is_usable else None


def get_timeout_seconds(assignment: Assignment) -> float:
    """A job that gets fewer CPUs than it declares, or only idle time, takes longer."""
    job = assignment.job
    slowdown = 10 if job.cpus == 0 else max(1, job.cpus / len(assignment.cpus))
    return max(MIN_TIMEOUT_SECONDS, 3 * job.seconds * slowdown)


def run_job(
    assignment: Assignment, launcher: str, options: Sequence[str], variables: Mapping[str, str], output_directory: Path
) -> JobResult:
    job, start_time = assignment.job, time.monotonic()
    file_stem = output_directory / job.name.replace("/", ".")
    log_path, report_path = Path(f"{file_stem}.log"), Path(f"{file_stem}.json")
    command = [
        *("taskset", "-c", ",".join(map(str, assignment.cpus))),
        *(sys.executable, "-m", "checks.runner.supervisor", str(report_path), str(get_timeout_seconds(assignment))),
        *(get_idle_command() if job.cpus == 0 else []),
        *([sys.executable] if job.path.suffix == ".py" else []),
        *(str(job.path), launcher, str(assignment.base_port), *options),
    ]
    environment = {
        **os.environ,
        **variables,
        "LOG_DIRECTORY": f"{file_stem}.servers",
        "PYTHONPATH": str(REPOSITORY_DIRECTORY),
        "PYTHONUNBUFFERED": "1",
    }
    with (
        log_path.open("w") as log,
        tempfile.TemporaryDirectory(dir=select_temporary_root(job), ignore_cleanup_errors=True) as directory,
    ):
        environment["TMPDIR"] = directory
        subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, check=False)
    output = log_path.read_text(errors="replace").strip()
    report = json.loads(report_path.read_text()) if report_path.exists() else {}
    verdict, seconds = get_verdict(report.get("exit_code"), output), time.monotonic() - start_time
    return JobResult(job, verdict, output, seconds, report.get("cpu_seconds", 0), report.get("memory_gb", 0))
