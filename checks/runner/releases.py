"""Builds the earlier releases that scripts need."""

import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.runner.jobs import Job

PREVIOUS_RELEASE = "3923dc48"
# The releases that a script needs, by environment variable. Any other OLD_LAUNCHER is PREVIOUS_RELEASE.
RELEASES = {
    "known/old_value_confirms_payment": {"OLD_LAUNCHER": "eea03ff"},
    "backup/old-release-opens-directory": {"OLD_LAUNCHER": "f4813b2", "CONTROL_LAUNCHER": "c272b4d"},
    "recovery/old-build-opens-unfinalized-directory": {"OLD_LAUNCHER": PREVIOUS_RELEASE, "OLDER_LAUNCHER": "f4813b2"},
}


def build_launcher(checkout: Path) -> str:
    launcher = str(checkout / "bin/probekv")
    subprocess.run([launcher, "--version"], check=True, stdout=subprocess.DEVNULL)
    return launcher


def build_release(checkout: Path, commit: str, output_directory: Path) -> str:
    directory = Path(tempfile.mkdtemp(prefix=commit, dir=output_directory))
    archive = subprocess.run(["git", "-C", checkout, "archive", commit], check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return build_launcher(directory)


def get_releases(job: Job) -> dict[str, str]:
    uses_old_launcher = "OLD_LAUNCHER" in job.path.read_text()
    return RELEASES.get(job.name, {"OLD_LAUNCHER": PREVIOUS_RELEASE} if uses_old_launcher else {})


def build_releases(jobs: list[Job], checkout: Path, output_directory: Path) -> dict[Job, dict[str, str]]:
    """Returns the environment variables of each job. Fails if the checkout's history lacks a release."""
    commits = list({commit for job in jobs for commit in get_releases(job).values()})
    with ThreadPoolExecutor() as pool:
        launchers = list(pool.map(lambda commit: build_release(checkout, commit, output_directory), commits))
    return {job: {name: launchers[commits.index(commit)] for name, commit in get_releases(job).items()} for job in jobs}
