"""Scripts and the resources that they declare."""

import re
from dataclasses import dataclass
from pathlib import Path

DECLARATION = re.compile(r"^# resources: cpus=([\d.]+) memory_gb=([\d.]+) seconds=(\d+)( tmpfs)?$", re.M)


@dataclass(frozen=True)
class Job:
    name: str
    path: Path
    cpus: float
    memory_gb: float
    seconds: int
    # Whether its files may be in memory, because the speed of the disk is no part of its trigger.
    allows_tmpfs: bool = False


def read_job(path: Path) -> Job:
    """Returns the job of the script at path, which is named DIRECTORY/STEM."""
    match = DECLARATION.search(path.read_text())
    if not match:
        raise ValueError(f"{path} lacks a line such as '# resources: cpus=3 memory_gb=2 seconds=40'")
    return Job(f"{path.parent.name}/{path.stem}", path, float(match[1]), float(match[2]), int(match[3]), bool(match[4]))
