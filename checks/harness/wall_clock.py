"""Offsets of one process's wall clock, with libfaketime."""

import glob
from pathlib import Path


def create_clock_environment(offset_file: Path) -> dict[str, str]:
    """Returns the variables of a process that reads its offset, such as `-3600`, from offset_file."""
    return {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def delete_clock_files(pid: int) -> None:
    """Deletes the shared memory that libfaketime leaves behind in a killed process."""
    for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
        Path("/dev/shm", name).unlink(missing_ok=True)
