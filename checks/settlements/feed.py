"""Records the change feed, and restores of a continuous backup, through the documented commands."""

import asyncio
import json
import random
from contextlib import suppress
from pathlib import Path
from typing import Any, TextIO

from ..backups import run_command, start_temporary_server
from ..ledger_workload import scan_prefix
from ..recorder import Recorder

CONSUMER_LIFETIMES_S = (5, 25)
RESTORED_FRACTIONS = (0.4, 0.7, 1)


class FeedRecorder:
    """Saves each batch with its cursor, and kills and resumes the consumer at random times."""

    def __init__(self, recorder: Recorder, launcher: str, output: TextIO) -> None:
        self.cursor = ""
        self.timestamps: list[int] = []
        self.written_keys: set[str] = set()
        self._command = [launcher, "changes", "--connect", ",".join(recorder.servers)]
        self._command += ["--prefix", recorder.prefix]
        self._output = output

    async def run_consumers(self) -> None:
        while True:
            options = ["--from", self.cursor] if self.cursor else []
            process = await asyncio.create_subprocess_exec(
                *self._command, *options, stdout=asyncio.subprocess.PIPE
            )
            assert process.stdout
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(random.uniform(*CONSUMER_LIFETIMES_S)):
                        await self._save_batches(process.stdout)
            finally:
                if process.returncode is None:
                    process.kill()
                await process.communicate()

    async def _save_batches(self, lines: asyncio.StreamReader) -> None:
        batch: list[dict[str, Any]] = []
        async for line in lines:
            batch.append(json.loads(line))
            if batch[-1]["type"] == "resolved":
                self._output.writelines(json.dumps(entry) + "\n" for entry in batch)
                self.timestamps += [commit["timestamp"] for commit in batch[:-1]]
                self.written_keys.update(w["key"] for c in batch[:-1] for w in c["writes"])
                self.cursor = batch[-1]["cursor"]
                batch = []


async def run_continuous_backup(recorder: Recorder, launcher: str, directory: Path) -> None:
    """Resumes the backup whenever it exits. Cancellation stops it with SIGTERM."""
    command = [launcher, "backup", "--connect", ",".join(recorder.servers), "--continuous"]
    with directory.with_suffix(".log").open("w") as log:
        while True:
            process = await asyncio.create_subprocess_exec(*command, directory, stderr=log)
            try:
                await process.wait()
            finally:
                if process.returncode is None:
                    process.terminate()
                    await process.wait()


async def record_restores(
    recorder: Recorder, launcher: str, directory: Path, first_port: int, timestamps: list[int]
) -> None:
    """Uses ten ports from `first_port` on for each of RESTORED_FRACTIONS."""

    async def record_restore(port: int, timestamp: int) -> None:
        async with start_temporary_server(launcher, port) as address:
            options = ["--connect", address, "--time", str(timestamp), "--prefix", recorder.prefix]
            await run_command(launcher, "restore", *options, str(directory))
            async with recorder.open_session("restore", address, timestamp=timestamp) as session:
                await scan_prefix(session, recorder.prefix, page_size=5_000)

    async with asyncio.TaskGroup() as tasks:
        for index, fraction in enumerate(RESTORED_FRACTIONS):
            timestamp = timestamps[int(fraction * (len(timestamps) - 1))]
            tasks.create_task(record_restore(first_port + 10 * index, timestamp))
