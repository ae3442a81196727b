"""Builds the previous release, which scripts get as OLD_LAUNCHER. Usage: python3 -m checks.runner.releases."""

import fcntl
import shutil
import subprocess
from pathlib import Path

from checks.runner.jobs import Job

PREVIOUS_RELEASE = "d019e2ef"


def build_launcher(checkout: Path) -> str:
    launcher = str(checkout / "bin/probekv")
    subprocess.run([launcher, "--version"], check=True, stdout=subprocess.DEVNULL)
    return launcher


def build_previous_release(checkout: Path) -> str:
    """Returns the launcher, which is built once into target/. Fails if the checkout's history lacks the commit."""
    directory = checkout.resolve() / "target/releases" / PREVIOUS_RELEASE
    directory.parent.mkdir(parents=True, exist_ok=True)
    with directory.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "built").exists():
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            archive = subprocess.check_output(["git", "-C", checkout, "archive", PREVIOUS_RELEASE])
            subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
            build_launcher(directory)
            (directory / "built").touch()
    return str(directory / "bin/probekv")


def build_variables(jobs: list[Job], checkout: Path) -> dict[str, str]:
    """Returns the environment variables that jobs need."""
    is_needed = any("OLD_LAUNCHER" in job.path.read_text() for job in jobs)
    return {"OLD_LAUNCHER": build_previous_release(checkout)} if is_needed else {}


if __name__ == "__main__":
    print(build_previous_release(Path(__file__).parents[2]))
