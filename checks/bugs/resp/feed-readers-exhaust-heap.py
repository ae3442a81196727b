# resources: cpus=2 memory_gb=1.5 seconds=40

"""Readers of large commits get each commit once, and do not exhaust the server's heap.

Twelve FEED.READ clients read six commits of 4 MiB, whose JSON escapes would take six bytes a byte.
--control uses one client.
"""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script

COMMIT_COUNT = 6
TIMEOUT_SECONDS = 180


def read_write_counts(port, cursor):
    """Return the number of writes of each commit that arrives before a disconnect or the timeout."""
    write_counts = []
    deadline = time.monotonic() + TIMEOUT_SECONDS
    try:
        reader = Connection(port, TIMEOUT_SECONDS)
        while len(write_counts) < COMMIT_COUNT and time.monotonic() < deadline:
            reader.send_command("FEED.READ", cursor, "BLOCK", 5000)
            reply = reader.read_reply()
            if isinstance(reply, RespError):
                time.sleep(random.uniform(0.2, 2))
            else:
                cursor, lines = reply
                write_counts += [len(json.loads(line)["writes"]) for line in lines]
    except OSError:
        pass
    return write_counts


def run_scenario():
    reader_count = 1 if IS_CONTROL else 12
    with LocalCluster("--servers", 1, "--shards", 3, heap_mb=768) as cluster:
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        writer = Connection(cluster.ports[0])
        cursor = writer.call_until_success("FEED.READ", "$")[0]
        for _ in range(COMMIT_COUNT):
            writer.call_checked("MSET", *(part for index in range(4) for part in (f"key{index}", b"\x01" * 2**20)))
        with ThreadPoolExecutor(reader_count) as pool:
            results = list(pool.map(lambda _: read_write_counts(cluster.ports[0], cursor), range(reader_count)))
        complete_count = results.count([4] * COMMIT_COUNT)
        is_running = cluster.is_running(0)
        summary = f"{complete_count} of {reader_count} readers got every commit; the server runs: {is_running}"
        return complete_count < reader_count or not is_running, summary


run_script(run_scenario)
