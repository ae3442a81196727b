"""Loads six local servers for 3 minutes while they fail, and checks every promise."""

import argparse
import asyncio
import subprocess
import sys
from enum import Enum
from pathlib import Path

from ..fleet.cluster import PORTS_PER_SERVER, prepare_run
from ..fleet.events import EventsByKind, read_events
from ..fleet.schedule import EVENTS_FILE, HISTORY_FILE
from ..history import read_history
from ..report import Report, print_reports
from ..suite import check_history
from .schedule import SERVER_COUNT, record_run

# The last four ranges are for the servers into which backups are restored.
PORT_COUNT = PORTS_PER_SERVER * (SERVER_COUNT + 4)


class FaultRule(Enum):
    SCHEDULE = "every fault ends under load, and a started server is ready within 60 s"
    NO_CRASH = "no server exits by itself"
    RESTRIPED = "counters were striped during the run"
    AUDIT = "the benchmark's audit, the history check and any settlement check pass"
    AVAILABLE = "every shard has a leader at the end"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checks.faults", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="new directory for records and logs")
    parser.add_argument("--base-port", type=int, default=8000, help=f"first of {PORT_COUNT} ports")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).parents[2] / "bin/probekv")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults' targets")
    parser.add_argument(
        "--target", choices=["probekv", "resp"], default="probekv", help="the benchmark's client"
    )
    parser.add_argument(
        "--settlements",
        action="store_true",
        help="turn the feed on, and run checks.settlements too",
    )
    parser.add_argument("--verify-only", action="store_true", help="check an earlier run")
    return parser.parse_args()


def check_events(events: EventsByKind) -> Report:
    report = Report(FaultRule)
    for event in events["phase"]:
        report.add_case(FaultRule.SCHEDULE, event["is_complete"], event["description"])
    for event in events["liveness"]:
        report.add_case(FaultRule.NO_CRASH, event["exit_code"] is None, str(event))
    counts = [int(event["count"]) for event in events["restripes"]]
    report.notes.append(f"restripes since the servers' starts: {counts}")
    withdrawn_counts = [int(event["withdrawn_count"]) for event in events["restripes"]]
    report.notes.append(f"withdrawn commit attempts, likewise: {withdrawn_counts}")
    report.add_case(FaultRule.RESTRIPED, any(counts), "probekv_counters_restripes_total stayed 0")
    for event in events["audit"]:
        description = f"{event['command']}: {event['output'][-1500:]} {event['error'][-500:]}"
        report.add_case(FaultRule.AUDIT, event["exit_code"] == 0, description)
    for event in events["settlements"]:
        report.add_case(FaultRule.AUDIT, event["exit_code"] == 0, "checks.settlements failed")
    for event in events["end"]:
        for shard in event["status"]["shards"]:
            report.add_case(FaultRule.AVAILABLE, bool(shard["leader_id"]), str(shard))
    return report


def main() -> int:
    arguments = parse_arguments()
    directory, launcher = arguments.output_directory.resolve(), arguments.launcher.resolve()
    if not arguments.verify_only:
        library = next(Path("/usr/lib").glob("**/faketime/libfaketimeMT.so.1"), None)
        if not library:
            sys.exit("libfaketimeMT.so.1 is not under /usr/lib; install the package faketime")
        ports = range(arguments.base_port, arguments.base_port + PORT_COUNT)
        prepare_run(launcher, directory, ports)
        asyncio.run(
            record_run(
                launcher,
                directory,
                arguments.base_port,
                arguments.seed,
                arguments.target,
                arguments.settlements,
                library,
            )
        )
    reports = [
        check_history(read_history(directory / HISTORY_FILE)),
        check_events(read_events(directory / EVENTS_FILE)),
    ]
    return print_reports("Transactions and faults", reports)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (OSError, OverflowError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
