"""Kills a standalone server at chosen moments of its storage, while batches of keys are inserted and deleted.

Usage: PYTHONPATH=. python3 crash_check.py LAUNCHER BASE_PORT [options]

No peer can repair a standalone server, so every loss shows. The deletions make the key filter rebuild its sections,
and the small cache sends most reads to that filter.
"""

import argparse
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing, suppress

from checks.harness.process_cluster import ManualCluster, Server
from checks.harness.resp import Connection, RespError
from checks.harness.script import MIB, Result, enter_mount_namespace, log_event, run_script, wait_until

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("launcher")
parser.add_argument("base_port", type=int)
parser.add_argument("--seconds", type=int, default=200)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--value-bytes", type=int, default=300)
parser.add_argument("--live-batches", type=int, default=100, help="per writer")
parser.add_argument("--quiet-seconds", type=float, default=6)
parser.add_argument("--disk-mb", type=int, help="mounts a tmpfs, and adds the fault `fill`")
OPTIONS = parser.parse_args()
RANDOM = random.Random(OPTIONS.seed)
WRITER_COUNT, BATCH_KEY_COUNT = 3, 400
COUNTS: Counter[str] = Counter()
VIOLATIONS: list[str] = []


def report_violation(text: str) -> None:
    VIOLATIONS.append(text)
    if len(VIOLATIONS) <= 20:
        log_event("VIOLATION", text)


class Writer(threading.Thread):
    """Each commit inserts a batch, deletes the oldest one, and increments a counter."""

    def __init__(self, server: Server, index: int) -> None:
        super().__init__(daemon=True)
        self.server, self.index, self.commit_count, self.is_writing = server, index, 0, True

    def list_keys(self, number: int) -> list[str]:
        return [f"{{{self.index}:{number}:{offset % 8}}}:{offset}" for offset in range(BATCH_KEY_COUNT)]

    def list_values(self, number: int) -> list[bytes]:
        size = OPTIONS.value_bytes
        data = random.Random(number * WRITER_COUNT + self.index).randbytes(size * BATCH_KEY_COUNT)
        return [data[start : start + size] for start in range(0, len(data), size)]

    def write_batch(self, connection: Connection) -> None:
        number = self.commit_count
        operations: list[object] = ["ADD", f"count:{self.index}", 1]
        for key, value in zip(self.list_keys(number), self.list_values(number), strict=True):
            operations += ("SET", key, value)
        for key in self.list_keys(number - OPTIONS.live_batches):
            operations += ("DEL", key)
        command = ("TXN.EXEC", f"record:{self.index}:{number}", "TIMEOUT", 2000, *operations)
        while isinstance(reply := connection.call(*command), RespError):
            COUNTS[f"write {reply.code}"] += 1
            time.sleep(0.1)
        self.commit_count += 1

    def verify_batch(self, connection: Connection, number: int) -> None:
        is_live = number >= max(0, self.commit_count - OPTIONS.live_batches)
        expected = [*(self.list_values(number) if is_live else [None] * BATCH_KEY_COUNT), b"%d" % self.commit_count]
        reply = connection.call("MGET", *self.list_keys(number), f"count:{self.index}")
        if isinstance(reply, RespError):
            COUNTS[f"read {reply.code}"] += 1
            return
        COUNTS["compared keys"] += len(expected)
        if reply != expected:
            report_violation(f"writer {self.index}, batch {number}: {reply.count(None)} nil values, count {reply[-1]}")

    def run(self) -> None:
        while self.is_writing:
            with suppress(OSError), closing(self.server.connect()) as connection:
                while self.is_writing:
                    self.write_batch(connection)
                    age = random.randrange(1, OPTIONS.live_batches * 5 // 4)
                    self.verify_batch(connection, self.commit_count - age)
                for number in range(self.commit_count - 2 * OPTIONS.live_batches, self.commit_count):
                    self.verify_batch(connection, number)
            time.sleep(0.1)


def wait_for_new_file(server: Server, pattern: str) -> bool:
    def list_names() -> set[str]:
        return {file.name for file in server.data_directory.glob(pattern)}

    earlier_names = list_names()
    return wait_until(lambda: bool(list_names() - earlier_names), 6, 0.001)


def wait_for_removed_segment(server: Server) -> bool:
    oldest = min(server.data_directory.glob("state/log/*.log"))
    return wait_until(lambda: not oldest.exists(), 6, 0.0005)


def fill_disk(server: Server) -> bool:
    server.fill_disk(RANDOM.choice([0, MIB, 20 * MIB, 60 * MIB]))
    time.sleep(RANDOM.uniform(2, 5))
    if RANDOM.random() < 0.5:
        server.delete_filler()
        time.sleep(3)
    return True


def interrupt_start(server: Server) -> bool:
    server.stop()
    server.start()
    time.sleep(RANDOM.uniform(0.8, 2.5))
    return True


MOMENTS: dict[str, Callable[[Server], bool]] = {
    "trash file": lambda server: wait_for_new_file(server, "state/store/*.trash"),
    "staged run": lambda server: wait_for_new_file(server, "state/store/staged-*"),
    "table file": lambda server: wait_for_new_file(server, "state/store/0*.sst"),
    "new segment": lambda server: wait_for_new_file(server, "state/log/*.log"),
    "removed segment": wait_for_removed_segment,
    "start": interrupt_start,
    **({"full disk": fill_disk, "nearly full disk": fill_disk} if OPTIONS.disk_mb else {}),
}


def check_crashes() -> Result:
    with ManualCluster(1) as cluster:
        server = cluster[1]
        server.options, server.loop_count = {"--cache-mb": 8, "--storage-memory-mb": 64}, 2
        if OPTIONS.disk_mb:
            server.mount_disk(OPTIONS.disk_mb)
        cluster.initialize("--shards", 4)
        writers = [Writer(server, index) for index in range(WRITER_COUNT)]
        for writer in writers:
            writer.start()

        def count_commits() -> int:
            return sum(writer.commit_count for writer in writers)

        def wait_for_commits() -> bool:
            minimum = count_commits() + 10
            return wait_until(lambda: count_commits() >= minimum or not server.is_running(), 40)

        deadline = time.monotonic() + OPTIONS.seconds
        while time.monotonic() < deadline and not VIOLATIONS:
            time.sleep(RANDOM.uniform(0.1, 1) * OPTIONS.quiet_seconds)
            filter_bytes = server.read_metric("store_key_filter_bytes")
            name = RANDOM.choice(list(MOMENTS))
            name = name if MOMENTS[name](server) else "other"
            time.sleep(RANDOM.choice([0, 0, 0.002, 0.02]))
            if not server.is_running():
                report_violation(f"the server exited: {server.describe_exit()}")
            server.stop(signal.SIGKILL)
            COUNTS[f"kill at {name}"] += 1
            log_event("kill at", name, "after", count_commits(), "commits; filter bytes", filter_bytes)
            server.delete_filler()
            if RANDOM.random() < 0.3:
                COUNTS["reboots"] += 1
                server.delete_sync_counter()
            server.start()
            if not wait_for_commits() or not server.is_running():
                report_violation(f"no commit after the restart: {server.fetch_page('/ready')} {server.describe_exit()}")
        for writer in writers:
            writer.is_writing = False
        for writer in writers:
            writer.join(30)
        return VIOLATIONS, f"{len(VIOLATIONS)} violations, {count_commits()} commits, {dict(sorted(COUNTS.items()))}"


if OPTIONS.disk_mb:
    enter_mount_namespace()
run_script(check_crashes)
