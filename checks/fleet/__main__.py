"""Grows a local cluster from 3 to 18 servers under load and faults, and checks every promise."""

import argparse
import asyncio
import subprocess
import sys
from pathlib import Path

from ..history import Attempt, read_history
from ..report import Report, print_reports
from ..suite import check_history
from .cluster import PORTS_PER_SERVER, prepare_run
from .events import EventsByKind, read_events
from .idle import UNUSED_CLUSTER_SIZES, check_idle_usage
from .payments import check_private_payments, check_throughput
from .placement_rules import check_placement
from .rules import FleetRule
from .schedule import EVENTS_FILE, HISTORY_FILE, record_run

PORT_COUNT = PORTS_PER_SERVER * max(UNUSED_CLUSTER_SIZES)
MAX_BASE_PORT = 65536 - PORT_COUNT


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checks.fleet", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="new directory for records and logs")
    parser.add_argument(
        "--base-port",
        type=int,
        default=8000,
        help=f"first of {PORT_COUNT} free loopback ports (default: 8000)",
    )
    parser.add_argument(
        "--launcher",
        type=Path,
        default=Path(__file__).parents[2] / "bin" / "probekv",
        help="the build to check (default: bin/probekv of this checkout)",
    )
    parser.add_argument(
        "--verify-only", action="store_true", help="check the records of an earlier run"
    )
    arguments = parser.parse_args()
    if not 1 <= arguments.base_port <= MAX_BASE_PORT:
        parser.error(f"--base-port must be 1 to {MAX_BASE_PORT}, but is {arguments.base_port}")
    return arguments


def check_fleet(events: EventsByKind, history: list[Attempt]) -> Report:
    report = Report(FleetRule)
    check_placement(events, report)
    check_private_payments(events, history, report)
    check_throughput(events, report)
    check_idle_usage(events, report)
    return report


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.output_directory.resolve()
    if not arguments.verify_only:
        launcher = arguments.launcher.resolve()
        ports = range(arguments.base_port, arguments.base_port + PORT_COUNT)
        prepare_run(launcher, directory, ports)
        asyncio.run(record_run(launcher, directory, arguments.base_port))
    history = read_history(directory / HISTORY_FILE)
    reports = [
        check_history(history),
        check_fleet(read_events(directory / EVENTS_FILE), history),
    ]
    return print_reports("Transactions and fleet", reports)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
