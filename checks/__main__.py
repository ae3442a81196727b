"""Records a history on a test cluster, or checks a recorded history against the promises."""

import argparse
import asyncio
import gzip
import math
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

from .backups import run_backups
from .dirty_reads import (
    check_dirty_reads,
    run_aborting_writes,
    run_concurrent_reads,
    run_locked_writes,
)
from .error_rules import check_errors
from .expiry import check_expiry, run_expiry
from .history import Attempt, read_history
from .ledger_rules import check_ledgers
from .ledger_workload import LedgerWorkload
from .mutations import MUTATIONS
from .ordered_locking import run_ordered_locking
from .plain_commands import (
    PLAIN_CLIENT_COUNT,
    check_plain_commands,
    read_final_hot_keys,
    run_plain_commands,
)
from .recorder import Recorder
from .report import Report, Rule
from .rings import check_rings, run_rings

CLIENTS_PER_WORKLOAD = 8


def parse_servers(text: str) -> list[str]:
    servers = text.split(",")
    if not all(re.fullmatch(r".+:\d+", server) for server in servers):
        raise argparse.ArgumentTypeError(f"expected HOST:PORT,... but got {text!r}")
    return servers


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checks", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="run the workloads and write a new history file")
    record.add_argument(
        "--connect", type=parse_servers, required=True, help="main addresses of all servers"
    )
    record.add_argument("--seconds", type=float, default=60, help="duration (default: 60)")
    record.add_argument("--launcher", help="path of bin/probekv; enables the backup check")
    record.add_argument(
        "--restore-port",
        type=int,
        default=7900,
        help="local port for restoring backups (default: 7900)",
    )
    record.add_argument(
        "--shared-key",
        action="append",
        default=[],
        help="a counter that other clients update; gets aborting writes and reads",
    )
    verify = commands.add_parser("verify", help="check a history")
    mutate = commands.add_parser("mutate", help="show that each rule rejects a corrupted history")
    for command in (verify, mutate):
        command.add_argument(
            "--clock-skew-from-s",
            type=float,
            default=math.inf,
            help="second of the recording from which server clocks disagree",
        )
    for command in (record, verify, mutate):
        command.add_argument("history", type=Path)
    return parser.parse_args()


async def record_history(recorder: Recorder, arguments: argparse.Namespace) -> None:
    ledger = LedgerWorkload(recorder)
    contended_key = f"{recorder.prefix}contended"
    async with asyncio.TaskGroup() as tasks:
        for _ in range(CLIENTS_PER_WORKLOAD):
            tasks.create_task(ledger.run_payments())
            tasks.create_task(ledger.run_snapshots())
            tasks.create_task(run_rings(recorder))
            tasks.create_task(run_ordered_locking(recorder))
            tasks.create_task(run_expiry(recorder))
            tasks.create_task(run_locked_writes(recorder, contended_key))
        tasks.create_task(ledger.run_scans())
        for client_index in range(PLAIN_CLIENT_COUNT):
            tasks.create_task(run_plain_commands(recorder, client_index))
        for key in [contended_key, *arguments.shared_key]:
            tasks.create_task(run_aborting_writes(recorder, key))
            tasks.create_task(run_concurrent_reads(recorder, key))
            tasks.create_task(run_concurrent_reads(recorder, key))
        if arguments.launcher:
            tasks.create_task(
                run_backups(recorder, arguments.launcher, arguments.restore_port, ledger.prefix)
            )
    await ledger.read_final_state()
    await read_final_hot_keys(recorder, arguments.seconds)


def check_history(history: list[Attempt], clock_skew_from_s: float) -> Report:
    report = Report()
    codes_by_kind: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for attempt in history:
        codes_by_kind[attempt.kind][attempt.code or "OK"] += 1
    report.notes.append(f"{len(history)} attempts")
    report.notes += [f"{kind}: {dict(codes)}" for kind, codes in sorted(codes_by_kind.items())]
    check_ledgers(history, report)
    check_plain_commands(history, report)
    check_rings(history, report)
    check_errors(history, report)
    check_dirty_reads(history, report)
    check_expiry(history, report, clock_skew_from_s)
    return report


def check_mutations(path: Path, clock_skew_from_s: float) -> bool:
    """Returns whether every rule reports more violations after its mutation."""
    original = check_history(read_history(path), clock_skew_from_s)
    added_counts = []
    for rule in Rule:
        history = read_history(path)
        for attempt in history:
            MUTATIONS[rule](attempt)
        mutated = check_history(history, clock_skew_from_s)
        added_counts.append(len(mutated.violations[rule]) - len(original.violations[rule]))
        print(f"{rule.name}: {MUTATIONS[rule].__name__} adds {added_counts[-1]} violations")
    return min(added_counts) > 0


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "record":
        with gzip.open(arguments.history, "xt", compresslevel=3) as output:
            recorder = Recorder(arguments.connect, arguments.seconds, output)
            print(f"Recording for {arguments.seconds} s under {recorder.prefix}", file=sys.stderr)
            print(f"Second 0 is Unix time {recorder.origin_unix_s:.3f}", file=sys.stderr)
            asyncio.run(record_history(recorder, arguments))
        return 0
    if arguments.command == "mutate":
        return 0 if check_mutations(arguments.history, arguments.clock_skew_from_s) else 1
    report = check_history(read_history(arguments.history), arguments.clock_skew_from_s)
    print(report.format_text())
    return 0 if report.get_verdict() == "PASS" else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except OSError as error:
        sys.exit(str(error))
