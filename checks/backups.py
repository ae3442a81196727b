"""Takes backups under load, restores each into a temporary server and records its contents."""

import asyncio
import sys
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from .ledger_workload import scan_prefix
from .recorder import Recorder

BACKUP_INTERVAL_S = 15


async def run_command(*command: str) -> bool:
    """Returns whether `command` succeeded, and prints the end of its output otherwise."""
    process = await asyncio.create_subprocess_exec(
        *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
    )
    output, _ = await process.communicate()
    if process.returncode:
        print(f"{command[1]} failed: {output[-300:].decode(errors='replace')}", file=sys.stderr)
    return process.returncode == 0


async def run_backups(recorder: Recorder, launcher: str, restore_port: int, prefix: str) -> None:
    await asyncio.sleep(BACKUP_INTERVAL_S)
    while recorder.is_running():
        with tempfile.TemporaryDirectory() as directory:
            backup_file = Path(directory, "backup")
            started_s = recorder.get_time_s()
            servers = ",".join(recorder.servers)
            # A backup may fail during a fault. One that succeeds must be restorable.
            if await run_command(launcher, "backup", "--connect", servers, str(backup_file)):
                await record_backup(
                    recorder, launcher, restore_port, prefix, backup_file, started_s
                )
        await asyncio.sleep(BACKUP_INTERVAL_S if recorder.is_running() else 0)


async def record_backup(
    recorder: Recorder,
    launcher: str,
    restore_port: int,
    prefix: str,
    backup_file: Path,
    started_s: float,
) -> None:
    """Scans the restored server even if the restore failed, so that the rules report its gaps."""
    async with start_temporary_server(launcher, restore_port) as address:
        await run_command(launcher, "restore", "--connect", address, str(backup_file))
        async with recorder.open_session("backup", address, backup_started_s=started_s) as session:
            await scan_prefix(session, prefix, page_size=500)
        async with recorder.open_session("counter_backup", address) as session:
            await scan_prefix(session, f"{recorder.prefix}counter:", page_size=500)


@asynccontextmanager
async def start_temporary_server(launcher: str, port: int) -> AsyncIterator[str]:
    """Yields the address of a new cluster of one server."""
    with tempfile.TemporaryDirectory() as parent_directory:
        directory = str(Path(parent_directory, "cluster"))
        try:
            options = ["--dir", directory, "--servers", "1", "--base-port", str(port)]
            if not await run_command(launcher, "cluster", "start", *options):
                raise RuntimeError(f"cannot start a server on --restore-port {port}")
            yield f"127.0.0.1:{port}"
        finally:
            await run_command(launcher, "cluster", "stop", "--dir", directory)
