"""Runs a bench command, and prints the CPU time, memory and writes of its servers' stores.

Usage: store-threads.py INTERVAL_SECONDS COMMAND...
"""

import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

GROUPS_BY_PREFIX = {
    "probekv-store-w": "write",
    "probekv-store-f": "flush",
    "rocksdb:high": "flush",
    "probekv-compact": "compact",
    "rocksdb:low": "compact",
    "probekv-store-r": "read",
    "probekv-key-fil": "filter",
}


def read_number(file: Path, name: str) -> int:
    return next(int(line.split()[1]) for line in file.read_text().splitlines() if line.startswith(name))


def list_servers(parent_id: int) -> list[Path]:
    output = subprocess.run(
        ["pgrep", "-P", str(parent_id), "-f", "ServerMain"], capture_output=True, text=True, check=False
    )
    return [Path("/proc", process_id) for process_id in output.stdout.split()]


def print_samples(parent_id: int, interval_seconds: float) -> None:
    previous_totals: dict[Path, int] = {}
    start_seconds = time.monotonic()
    while True:
        time.sleep(interval_seconds)
        rates: Counter[str] = Counter()
        resident_mib = []
        for server in list_servers(parent_id):
            try:
                resident_mib.append(read_number(server / "status", "VmRSS") >> 10)
                totals = {server: ("MB/s", read_number(server / "io", "wchar") * 1000)}
                for task in (server / "task").iterdir():
                    group = GROUPS_BY_PREFIX.get((task / "comm").read_text().strip())
                    if group:
                        totals[task] = (group, int((task / "schedstat").read_text().split()[0]))
            except OSError:
                continue
            for path, (group, total) in totals.items():
                rates[group] += total - previous_totals.get(path, 0)
                previous_totals[path] = total
        cells = " ".join(f"{group} {total / 1e9 / interval_seconds:.2f}" for group, total in sorted(rates.items()))
        print(f"@{time.monotonic() - start_seconds:.0f}s {cells} RSS {max(resident_mib, default=0)}", flush=True)


process = subprocess.Popen(sys.argv[2:])
threading.Thread(target=print_samples, args=(process.pid, float(sys.argv[1])), daemon=True).start()
sys.exit(process.wait())
