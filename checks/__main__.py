"""Records a history on a test cluster, or checks a recorded history against the promises."""

import argparse
import asyncio
import gzip
import re
import sys
from pathlib import Path

from .history import read_history
from .mutations import MUTATIONS
from .recorder import Recorder
from .report import Rule
from .rings import restrict_reachability
from .suite import check_history, record_history


def parse_servers(text: str) -> list[str]:
    servers = text.split(",")
    if not all(re.fullmatch(r".+:\d+", server) for server in servers):
        raise argparse.ArgumentTypeError(f"expected HOST:PORT,... but got {text!r}")
    return servers


def parse_shared_key(text: str) -> str:
    if not text.startswith("_bench:"):
        raise argparse.ArgumentTypeError(
            f"expected a key that starts with _bench: but got {text!r}"
        )
    return text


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
        type=parse_shared_key,
        action="append",
        default=[],
        help="a balance that the benchmark updates; gets aborting writes and reads",
    )
    verify = commands.add_parser("verify", help="check a history")
    verify.add_argument(
        "--fault-interval",
        type=float,
        nargs=2,
        action="append",
        metavar=("START", "END"),
        help="seconds of the recording with a fault; outside them nothing excuses a slow deadlock",
    )
    mutate = commands.add_parser("mutate", help="show that each rule rejects a corrupted history")
    for command in (record, verify, mutate):
        command.add_argument("history", type=Path)
    return parser.parse_args()


def check_mutations(path: Path) -> bool:
    """Returns whether every rule reports more violations after its mutation."""
    original = check_history(read_history(path))
    added_counts = []
    for rule in Rule:
        history = read_history(path)
        for attempt in history:
            MUTATIONS[rule](attempt)
        mutated = check_history(history)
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
            asyncio.run(
                record_history(
                    recorder, arguments.shared_key, arguments.launcher, arguments.restore_port
                )
            )
        return 0
    if arguments.command == "mutate":
        return 0 if check_mutations(arguments.history) else 1
    history = read_history(arguments.history)
    if arguments.fault_interval:
        history = restrict_reachability(history, arguments.fault_interval)
    report = check_history(history)
    print(report.format_text())
    return 0 if report.get_verdict() == "PASS" else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except OSError as error:
        sys.exit(str(error))
