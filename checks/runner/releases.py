"""Builds the releases whose launchers scripts get. Usage: python3 -m checks.runner.releases."""

import fcntl
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from checks.runner.jobs import Job

# OLD_LAUNCHER is the previous release. The other serves scripts that need what only 1.1.0 does.
COMMITS_BY_VARIABLE = {"OLD_LAUNCHER": "5931ab18", "LAUNCHER_1_1": "d019e2ef"}


def build_launcher(checkout: Path) -> str:
    launcher = str(checkout / "bin/probekv")
    subprocess.run([launcher, "--version"], check=True, stdout=subprocess.DEVNULL)
    return launcher


def build_release(checkout: Path, commit: str) -> str:
    """Returns the launcher, which is built once into target/. Fails if the checkout's history lacks the commit."""
    directory = checkout.resolve() / "target/releases" / commit
    directory.parent.mkdir(parents=True, exist_ok=True)
    with directory.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "built").exists():
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            archive = subprocess.check_output(["git", "-C", checkout, "archive", commit])
            subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
            build_launcher(directory)
            (directory / "built").touch()
    return str(directory / "bin/probekv")


def build_variables(jobs: list[Job], checkout: Path) -> dict[str, str]:
    """Returns the environment variables that jobs need."""
    texts = [job.path.read_text() for job in jobs]
    return {
        variable: build_release(checkout, commit)
        for variable, commit in COMMITS_BY_VARIABLE.items()
        if any(variable in text for text in texts)
    }


if __name__ == "__main__":
    with ThreadPoolExecutor() as pool:
        print(*pool.map(partial(build_release, Path(__file__).parents[2]), COMMITS_BY_VARIABLE.values()), sep="\n")
