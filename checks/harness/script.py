"""The arguments, result and waits of a script. Usage of each script: SCRIPT LAUNCHER BASE_PORT [--control]."""

import os
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, TypeVar

T = TypeVar("T")
# Whether the bug showed, and a summary.
Result = tuple[object, str]

HOLDS_EXIT_CODE, SHOWS_EXIT_CODE, SETUP_EXIT_CODE = 0, 1, 2
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
START_TIME = time.monotonic()
MAX_DIAGNOSTIC_LINE_LENGTH = 240
# What run_script prints if the script fails.
diagnostic_lines: list[str] = []


class SetupError(Exception):
    pass


def get_launcher() -> str:
    return os.path.abspath(sys.argv[1])


def get_base_port() -> int:
    return int(sys.argv[2])


def get_script_directory() -> Path:
    return Path(sys.argv[0]).resolve().parent


def log_event(*parts: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f} s]", *parts, flush=True)


def record_diagnostic(title: str, text: str, line_count: int = 12) -> None:
    """Keeps the last line_count lines of text for the report of a failure."""
    diagnostic_lines.append(f"--- {title}"[:MAX_DIAGNOSTIC_LINE_LENGTH])
    diagnostic_lines.extend(f"| {line[:MAX_DIAGNOSTIC_LINE_LENGTH]}" for line in text.splitlines()[-line_count:])


def record_status(launcher: str, addresses: str, *options: str) -> None:
    command = [launcher, "status", "--connect", addresses, *options]
    try:
        output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=20, check=False)
        record_diagnostic(f"status of {addresses}", output.stdout.decode(errors="replace"), 30)
    except subprocess.TimeoutExpired as error:
        record_diagnostic(f"status of {addresses}", str(error))


def wait_until(condition: Callable[[], T], timeout_seconds: float, interval_seconds: float = 0.2) -> T:
    """Returns the first true result of condition, or its last result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def require_setup(value: T, description: str) -> T:
    if not value:
        raise SetupError(description)
    return value


def wait_or_fail(condition: Callable[[], object], timeout_seconds: float, description: str) -> None:
    is_satisfied = wait_until(condition, timeout_seconds, 0.02)
    require_setup(is_satisfied, f"timeout of {timeout_seconds} s while waiting for {description}")


def enter_mount_namespace() -> None:
    """Restarts the script in a private mount namespace, so that it can mount a small tmpfs."""
    enter_namespaces("--mount")


def enter_namespaces(*options: str) -> None:
    """Restarts the script under `unshare` with options, once."""
    if os.environ.get("HAS_NAMESPACES") != "1":
        command = ["unshare", "--map-root-user", *options]
        if subprocess.run([*command, "true"], check=False).returncode:
            print(f"SETUP FAILED: {' '.join(command)} is not permitted")
            sys.exit(SETUP_EXIT_CODE)
        os.environ["HAS_NAMESPACES"] = "1"
        os.execvp("unshare", [*command, *sys.orig_argv])


def run_script(scenario: Callable[[], Result]) -> NoReturn:
    """Exits with 1 if scenario shows its bug, 0 if the promise holds, and 2 after an exception or SIGTERM."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(SETUP_EXIT_CODE))
    try:
        has_bug, summary = scenario()
    except Exception as error:
        print(*diagnostic_lines, sep="\n", flush=True)
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}")
        sys.exit(SETUP_EXIT_CODE)
    if has_bug:
        print(*diagnostic_lines, sep="\n")
    print(("BUG: " if has_bug else "HELD: ") + summary.replace("\n", " "))
    sys.exit(SHOWS_EXIT_CODE if has_bug else HOLDS_EXIT_CODE)
