"""Runs the scripts of checks/bugs against a checkout, and prints HOLDS, SHOWS or SETUP for each.

Exits with 0 only if every script holds. One that expected-failures.txt lists may also show its bug.
"""

import argparse
import os
import re
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

from checks.runner.execution import REPOSITORY_DIRECTORY, JobResult, Verdict, run_job
from checks.runner.jobs import read_job
from checks.runner.releases import build_launcher, build_variables
from checks.runner.scheduler import PORTS_PER_JOB, Assignment, Scheduler

BUGS_DIRECTORY = REPOSITORY_DIRECTORY / "checks/bugs"
MAX_REPORT_LENGTH = 24_000


def create_parser() -> argparse.ArgumentParser:
    total_memory_gb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    parser = argparse.ArgumentParser(prog="checks/bugs/run", description=__doc__)
    parser.add_argument("checkout", type=lambda text: Path(text).resolve())
    parser.add_argument("base_port", type=int)
    parser.add_argument("patterns", nargs="*", help="regular expressions for AREA/NAME; the default is all")
    parser.add_argument("--jobs", type=int, default=1, help=f"the most scripts at once, each on {PORTS_PER_JOB} ports")
    parser.add_argument("--memory-gb", type=float, default=0.75 * total_memory_gb, help="the limit for all scripts")
    parser.add_argument("--control", action="store_true", help="leave each script's trigger out")
    parser.add_argument("--stages", type=Path, help="a directory of further executables to run as scripts")
    return parser


def run_jobs(scheduler: Scheduler, run: Callable[[Assignment], JobResult]) -> list[JobResult]:
    results: list[JobResult] = []
    assignments: dict[Future[JobResult], Assignment] = {}
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(scheduler.base_ports)) as pool:
        while scheduler.pending or assignments:
            while assignment := scheduler.start_next_job():
                assignments[pool.submit(run, assignment)] = assignment
            for future in wait(assignments, return_when=FIRST_COMPLETED).done:
                scheduler.finish_job(assignments.pop(future))
                results.append(future.result())
                print(f"[{time.monotonic() - start_time:4.0f} s] {results[-1].format_summary()}", flush=True)
    return results


def list_failures(results: list[JobResult], expected_failures: set[str]) -> list[JobResult]:
    return [
        result
        for result in results
        if result.verdict == Verdict.SETUP
        or (result.verdict == Verdict.SHOWS and result.job.name not in expected_failures)
    ]


def main() -> int:
    parser = create_parser()
    options = parser.parse_intermixed_args()
    paths = [*BUGS_DIRECTORY.glob("*/*.py"), *(options.stages.resolve().iterdir() if options.stages else [])]
    all_jobs = list(map(read_job, paths))
    jobs = [job for job in all_jobs if any(re.search(pattern, job.name) for pattern in options.patterns or [""])]
    expected_failures = set(re.findall(r"^[^#\s]+", (BUGS_DIRECTORY / "expected-failures.txt").read_text(), re.M))
    if not jobs or options.jobs < 1:
        parser.error(f"{len(jobs)} scripts match, and --jobs is {options.jobs}")

    output_directory = Path(tempfile.mkdtemp(prefix="probekv-bugs-"))
    print(f"Logs are in {output_directory}", flush=True)
    launcher, script_options = build_launcher(options.checkout), ["--control"] * options.control
    variables = build_variables(jobs, options.checkout)
    base_ports = [options.base_port + PORTS_PER_JOB * index for index in range(options.jobs)]
    scheduler = Scheduler(jobs, sorted(os.sched_getaffinity(0)), options.memory_gb, base_ports)
    results = run_jobs(scheduler, lambda item: run_job(item, launcher, script_options, variables, output_directory))

    failures = list_failures(results, set() if options.control else expected_failures)
    for result in failures:
        print(f"\nUnexpected failure of {result.job.name}:\n{result.output[-MAX_REPORT_LENGTH:]}")
    print(", ".join(f"{sum(result.verdict == verdict for result in results)} {verdict}" for verdict in Verdict))
    if failures:
        print("Failed:", *(result.job.name for result in failures))
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
