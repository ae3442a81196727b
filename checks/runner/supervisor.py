"""Runs a command, kills every process that it leaves, and writes its exit code and resource usage as JSON.

Usage: supervisor.py REPORT_FILE TIMEOUT_SECONDS COMMAND...
The servers of `cluster start` outlive their parent, so this process adopts them as a child subreaper.
"""

import ctypes
import json
import os
import resource
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
CLEANUP_TIMEOUT_SECONDS = 20
SAMPLE_INTERVAL_SECONDS = 1


def list_descendants(pid: int) -> list[int]:
    children: list[int] = []
    with suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                children += map(int, Path(f"/proc/{pid}/task/{thread_id}/children").read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def measure_resident_bytes() -> int:
    page_count = 0
    for pid in list_descendants(os.getpid()):
        with suppress(OSError):
            page_count += int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return page_count * resource.getpagesize()


def reap_children() -> dict[int, int]:
    """Returns the exit codes of the children that have ended, by pid."""
    exit_codes = {}
    with suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            exit_codes[result[0]] = os.waitstatus_to_exitcode(result[1])
    return exit_codes


def kill_descendants() -> None:
    while pids := list_descendants(os.getpid()):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.05)
        reap_children()


def wait_for_exit(pid: int, timeout_seconds: float) -> tuple[int | None, int]:
    """Returns the exit code of pid, or None after timeout_seconds, and the peak resident bytes of all descendants."""
    deadline, peak_bytes, next_sample_time = time.monotonic() + timeout_seconds, 0, 0.0
    while pid not in (exit_codes := reap_children()) and time.monotonic() < deadline:
        if time.monotonic() >= next_sample_time:
            peak_bytes = max(peak_bytes, measure_resident_bytes())
            next_sample_time = time.monotonic() + SAMPLE_INTERVAL_SECONDS
        time.sleep(0.02)
    return exit_codes.get(pid), peak_bytes


def main() -> None:
    report_path, timeout_seconds, *command = sys.argv[1:]
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    pid = os.posix_spawnp(command[0], command, os.environ, setsigdef=[signal.SIGPIPE, signal.SIGXFSZ])
    exit_code = None
    try:
        exit_code, peak_bytes = wait_for_exit(pid, float(timeout_seconds))
    finally:
        if exit_code is None:
            os.kill(pid, signal.SIGTERM)
            wait_for_exit(pid, CLEANUP_TIMEOUT_SECONDS)
        kill_descendants()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    report = {"exit_code": exit_code, "cpu_seconds": usage.ru_utime + usage.ru_stime, "memory_gb": peak_bytes / 2**30}
    Path(report_path).write_text(json.dumps(report))


if __name__ == "__main__":
    main()
