"""Records payments, the change feed and restores on a test cluster, and checks them.

It turns the cluster's change feed on, and injects no faults. Without --connect, it only checks an
earlier record.
"""

import argparse
import asyncio
import gzip
import json
import sys
from pathlib import Path

from ..__main__ import parse_servers
from ..backups import run_command
from ..fleet.cluster import wait_until
from ..history import Attempt, read_history
from ..recorder import Recorder
from ..report import print_reports
from .feed import FeedRecorder, record_restores, run_continuous_backup
from .mutations import MUTATIONS
from .rules import FeedLine, check_settlements
from .workload import SettlementWorkload

HISTORY_FILE = "history.gz"
FEED_FILE = "feed.gz"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checks.settlements", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="new directory for the records")
    parser.add_argument("--connect", type=parse_servers, help="main addresses of all servers")
    parser.add_argument("--seconds", type=float, default=60, help="duration (default: 60)")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).parents[2] / "bin/probekv")
    parser.add_argument("--restore-port", type=int, default=7910, help="first of 30 local ports")
    parser.add_argument("--mutate", action="store_true", help="show that each rule can fail")
    return parser.parse_args()


async def start_bridge(launcher: Path, servers: list[str]) -> asyncio.subprocess.Process:
    root = launcher.resolve().parents[1]
    library_directory = root / ("probekv-cli/target/lib" if (root / "pom.xml").exists() else "lib")
    source_file = Path(__file__).with_name("ClientBridge.java")
    command = ["java", "-Xmx256m", "-cp", f"{library_directory}/*", str(source_file)]
    return await asyncio.create_subprocess_exec(
        *command, ",".join(servers), stdout=asyncio.subprocess.PIPE
    )


async def run_workload(recorder: Recorder, feed: FeedRecorder, launcher: Path) -> None:
    bridge = await start_bridge(launcher, recorder.servers)
    try:
        assert bridge.stdout
        # The recorder connects to the port after the one in an address.
        bridge_address = f"127.0.0.1:{int(await bridge.stdout.readline()) - 1}"
        workload = SettlementWorkload(recorder, bridge_address)
        await wait_until("a resolved line", lambda: asyncio.sleep(0, feed.cursor))
        await workload.run_clients()
        end_key = await workload.commit_end_marker()
        await wait_until(end_key, lambda: asyncio.sleep(0, end_key in feed.written_keys))
    finally:
        bridge.kill()
        await bridge.wait()


async def record_run(arguments: argparse.Namespace) -> None:
    directory, launcher = arguments.output_directory, str(arguments.launcher)
    directory.mkdir(parents=True)
    addresses = ",".join(arguments.connect)
    if not await run_command(launcher, "feed", "--connect", addresses, "--retention", "1h"):
        raise OSError(f"cannot turn the change feed on at {addresses}")
    with (
        gzip.open(directory / HISTORY_FILE, "xt", compresslevel=1) as history,
        gzip.open(directory / FEED_FILE, "xt", compresslevel=1) as feed_output,
    ):
        recorder = Recorder(arguments.connect, arguments.seconds, history)
        print(f"Second 0 is Unix time {recorder.origin_unix_s:.3f}", file=sys.stderr)
        feed = FeedRecorder(recorder, launcher, feed_output)
        async with asyncio.TaskGroup() as tasks:
            consumer = tasks.create_task(feed.run_consumers())
            backup = tasks.create_task(
                run_continuous_backup(recorder, launcher, directory / "backup")
            )
            await run_workload(recorder, feed, arguments.launcher)
            consumer.cancel()
            backup.cancel()
        await record_restores(
            recorder, launcher, directory / "backup", arguments.restore_port, feed.timestamps
        )


def read_record(directory: Path) -> tuple[list[Attempt], list[FeedLine]]:
    with gzip.open(directory / FEED_FILE, "rt") as lines:
        return read_history(directory / HISTORY_FILE), [json.loads(line) for line in lines]


def check_mutations(directory: Path) -> bool:
    """Returns whether every rule reports more violations after its mutation."""
    original = check_settlements(*read_record(directory))
    added_counts = []
    for rule, mutate_record in MUTATIONS.items():
        record = read_record(directory)
        mutate_record(*record)
        mutated = check_settlements(*record)
        added_counts.append(len(mutated.violations[rule]) - len(original.violations[rule]))
        print(f"{rule.name}: {mutate_record.__name__} adds {added_counts[-1]} violations")
    return min(added_counts) > 0


def main() -> int:
    arguments = parse_arguments()
    if arguments.connect:
        asyncio.run(record_run(arguments))
    if arguments.mutate:
        return 0 if check_mutations(arguments.output_directory) else 1
    report = check_settlements(*read_record(arguments.output_directory))
    return print_reports("Settlements", [report])


if __name__ == "__main__":
    try:
        sys.exit(main())
    except OSError as error:
        sys.exit(str(error))
