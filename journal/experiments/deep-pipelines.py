"""Clients with deep pipelines of TXN.EXEC regain half of their commit rate after a spike of other clients has ended.

No client slows down after OVERLOADED. --control has no spike.
Usage: PYTHONPATH=. python3 journal/experiments/deep-pipelines.py bin/probekv 14000
"""

import itertools
import os
import threading
import time
from collections import Counter

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, encode_command
from checks.harness.script import IS_CONTROL, Result, run_script

SERVER_COUNT = int(os.environ.get("SERVER_COUNT", 1))
BATCH_SIZE = 2000
STEADY_CONNECTION_COUNT = 12
SPIKE_CONNECTION_COUNT = 48
WARM_UP_SECONDS, PHASE_SECONDS = 12, 5
BATCH_TEMPLATE = b"".join(
    encode_command(("TXN.EXEC", f"{{{index}:########}}:id", "EX", 3600, "ADD", f"{{{index}:########}}:balance", 1))
    for index in range(BATCH_SIZE)
)


class PipelineLoad:
    """Connections that each send their next batch when the previous one is answered."""

    batch_ids = itertools.count()

    def __init__(self, ports: list[int], connection_count: int) -> None:
        self.is_running = True
        self.reads: list[tuple[float, int, int]] = []
        for index in range(connection_count):
            connection = Connection(ports[index % len(ports)])
            threading.Thread(target=self.send_batches, args=(connection,), daemon=True).start()

    def send_batches(self, connection: Connection) -> None:
        while self.is_running:
            connection.socket.sendall(BATCH_TEMPLATE.replace(b"########", b"%08d" % next(self.batch_ids)))
            reply_count = 0
            while reply_count < BATCH_SIZE and (replies := connection.socket.recv(1 << 16)):
                reply_count += replies.count(b"\n")
                self.reads.append((time.monotonic(), replies.count(b"+OK"), replies.count(b"OVERLOADED")))
        connection.close()

    def measure_phase(self) -> Counter[str]:
        start = time.monotonic()
        time.sleep(PHASE_SECONDS)
        counts: Counter[str] = Counter()
        for read_time, commit_count, refusal_count in list(self.reads):
            if read_time >= start:
                counts.update(commits=commit_count, refusals=refusal_count)
        return counts


def check_recovery() -> Result:
    with LocalCluster("--servers", SERVER_COUNT, heap_mb=768, uses_optimizing_jit=True) as cluster:
        steady = PipelineLoad(cluster.ports, STEADY_CONNECTION_COUNT)
        time.sleep(WARM_UP_SECONDS)
        before = steady.measure_phase()
        spike = PipelineLoad(cluster.ports, 0 if IS_CONTROL else SPIKE_CONNECTION_COUNT)
        during = steady.measure_phase()
        spike.is_running = False
        time.sleep(PHASE_SECONDS)
        after = steady.measure_phase()
        steady.is_running = False
        summary = f"before {dict(before)}, during {dict(during)}, after {dict(after)}"
        return after["commits"] < before["commits"] / 2, summary


run_script(check_recovery)
