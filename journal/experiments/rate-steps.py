#!/usr/bin/env python3
"""Runs one benchmark of rising rates on 12 cores, and prints each step's latency and CPU by thread.

Usage: rate-steps.py RATES VARIANT...
RATES is a list of thousands, such as 120,140. A VARIANT holds bench options, and -D or -X options
for all JVMs. It may start with its own RATES, and --cpus=0-23 selects 24 cores. Each call runs the
next variant, so that a driver which repeats one command compares them.
"""

import collections
import glob
import os
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

RAMP_SECONDS = 20
STEP_SECONDS = 5
Times = tuple[str, float, float, float]
Threads = dict[str, Times]


def read_threads(pids: list[str]) -> Threads:
    """Returns each thread's name, and its user, system and run queue time in microseconds."""
    threads = {}
    for path in (path for pid in pids for path in glob.glob(f"/proc/{pid}/task/*/stat")):
        try:
            text = Path(path).read_text()
            queued_nanos = int(Path(path).with_name("schedstat").read_text().split()[1])
        except OSError:
            continue
        fields = text[text.rindex(")") + 2 :].split()
        name = text[text.index("(") + 1 : text.rindex(")")]
        threads[path] = (name, int(fields[11]) * 1e4, int(fields[12]) * 1e4, queued_nanos / 1e3)
    return threads


def subtract_threads(after: Threads, before: Threads) -> list[Times]:
    pairs = ((times, before.get(path, ("", 0, 0, 0))) for path, times in after.items())
    return [(new[0], new[1] - old[1], new[2] - old[2], new[3] - old[3]) for new, old in pairs]


def count_segments() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line)
    return int(values[names.index("OutSegs")])


def format_step(
    rows: list[list[float]],
    servers: list[Times],
    client: list[Times],
    segment_count: int,
) -> str:
    count = sum(row[0] for row in rows)
    loops = sorted((t for t in servers if t[0].startswith("loop-")), key=lambda t: -t[1] - t[2])
    groups: dict[str, float] = collections.defaultdict(float)
    for name, user, system, _ in client:
        groups[re.sub(r"probekv-|[-\d]+$", "", name)[:6]] += (user + system) / count
    return (
        f"{count / len(rows) / 1e3:.0f}k p50 {statistics.median(row[1] for row in rows):.1f}"
        f" p99 {'/'.join(f'{row[2]:.0f}' for row in rows)} fail {sum(row[3] for row in rows):.0f}"
        f" cpu {sum(t[1] + t[2] for t in servers) / count:.1f}"
        f" loops {sum(t[1] for t in loops) / count:.1f}+{sum(t[2] for t in loops) / count:.1f}"
        f" top6 {sum(t[1] for t in loops[:6]) / count:.1f}+{sum(t[2] for t in loops[:6]) / count:.1f}"
        f" busy {','.join(f'{(t[1] + t[2]) / len(rows) / 1e4:.0f}' for t in loops[:12:2])}"
        f" queued {sum(t[3] for t in loops[:6]) / 6 / len(rows) / 1e4:.0f}%"
        f" seg {segment_count / count:.2f} gen {sum(groups.values()):.0f}:"
        + ",".join(f"{name}{cost:.0f}" for name, cost in groups.items() if cost >= 1.5)
    )


def main() -> None:
    counter = Path(tempfile.gettempdir(), "rate-steps-count")
    call_count = int(counter.read_text()) if counter.exists() else 0
    counter.write_text(str(call_count + 1))
    variant = sys.argv[2:][call_count % len(sys.argv[2:])].split()
    rates = [int(rate) * 1000 for rate in sys.argv[1].split(",")]
    if variant and variant[0][0].isdigit():
        rates = [int(rate) * 1000 for rate in variant.pop(0).split(",")]
    steps = [f"0-{rates[0]}:{RAMP_SECONDS - 4}", f"{rates[0]}:4"]
    steps += [f"{rate}:{STEP_SECONDS}" for rate in rates]
    print("##", *variant)
    with tempfile.TemporaryDirectory() as directory:
        is_wide = "--cpus=0-23" in variant
        command = ["taskset", "-c", "24-31" if is_wide else "16-31", "bin/probekv", "bench"]
        command += ["--heap-mb=2048"] if is_wide else ["--heap-mb=2048", "--cpus=0-11"]
        command += [f"--dir={directory}/cluster", "--warmup-seconds=0", "--rate=" + ",".join(steps)]
        command += [option for option in variant if not option.startswith(("-D", "-X"))]
        java_options = " ".join(option for option in variant if option.startswith(("-D", "-X")))
        bench = subprocess.Popen(
            command,
            env={**os.environ, "PROBEKV_JAVA_OPTS": java_options},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        assert bench.stdout is not None
        rows: list[list[float]] = []
        samples = []
        for line in bench.stdout:
            fields = line.replace(",", "").split()
            if len(fields) <= 14 or fields[1] != "s":
                if re.search("^(Audit|probekv): |^The load generator|answered", line):
                    print(line[: 120 if "answered" in line else 30].strip())
                continue
            rows.append([float(fields[index].split("/")[0]) for index in (2, 5, 8, 14)])
            step_index, second = divmod(len(rows) - RAMP_SECONDS, STEP_SECONDS)
            if second == 0 and 0 <= step_index <= len(rates):
                search = ["pgrep", "-f", f"data-dir={directory}/"]
                pids = subprocess.run(search, capture_output=True, text=True, check=False).stdout
                samples.append((read_threads(pids.split()), read_threads([str(bench.pid)]), count_segments()))
                if step_index > 0:
                    before, after = samples[-2:]
                    servers = subtract_threads(after[0], before[0])
                    client = subtract_threads(after[1], before[1])
                    print(format_step(rows[-STEP_SECONDS:], servers, client, after[2] - before[2]))
        bench.wait()


if __name__ == "__main__":
    main()
