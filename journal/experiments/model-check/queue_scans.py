"""Polls and refills queues whose scans skip empty ranges, beside bulk writes that cause sorted runs.

Usage: PYTHONPATH=. python3 queue_scans.py LAUNCHER BASE_PORT SEED SECONDS
"""

import random
import sys
import time
from collections import Counter

from checks.harness.process_cluster import ManualCluster
from checks.harness.resp import Connection
from checks.harness.script import Result, run_script

RANDOM = random.Random(int(sys.argv[3]))


def scan_queue(connection: Connection, prefix: str, count: int, is_reverse: bool) -> list[bytes]:
    token, cursor = connection.call_until_deadline("TXN.BEGIN", "READONLY")[0], b"0"
    keys: list[bytes] = []
    while len(keys) < count:
        cursor, page = connection.call_checked(
            "TXN.SCAN", token, prefix, cursor, "COUNT", count, *["REVERSE"] * is_reverse
        )
        keys += page[::2]
        if cursor == b"0":
            break
    connection.call("TXN.ROLLBACK", token)
    return keys[:count]


def check_queues() -> Result:
    counts: Counter[str] = Counter()
    queues: list[set[bytes]] = [set(), set(), set()]
    tails = [0] * len(queues)
    with ManualCluster(1) as cluster:
        cluster[1].options = {"--storage-memory-mb": 64}
        cluster.initialize("--shards", 1)
        connection, deadline = cluster[1].connect(), time.monotonic() + int(sys.argv[4])
        while time.monotonic() < deadline:
            index, is_reverse = RANDOM.randrange(len(queues)), RANDOM.random() < 0.3
            queue, prefix, count = queues[index], f"{{queue{index}}}:", RANDOM.choice([1, 20, 700])
            keys = scan_queue(connection, prefix, count, is_reverse)
            if keys != (expected := sorted(queue, reverse=is_reverse)[:count]):
                return True, f"a scan returned {keys[:3]} instead of {expected[:3]}: {counts}"
            words: list[object] = [word for key in keys for word in ("DEL", key)]
            queue.difference_update(keys)
            numbers = [RANDOM.randrange(tails[index] + 1) for _ in range(RANDOM.choice([0, 0, 3]))]
            if len(queue) < 8000:
                numbers += range(tails[index], tails[index] + 1500)
                tails[index] += 1500
            for number in numbers:
                queue.add(key := f"{prefix}{number:09}".encode())
                has_ttl = RANDOM.random() < index / 2
                words += ["SETEX", key, RANDOM.choice([1000, 9000]), "v"] if has_ttl else ["SET", key, "v"]
            if time.monotonic() % 20 < 14:
                words += ["SET", f"bulk:{RANDOM.randrange(2000)}", RANDOM.randbytes(60_000)]
            counts.update(scans=1, deletions=len(keys), insertions=len(numbers))
            connection.call_until_deadline("TXN.EXEC", f"record:{counts['scans']}", *words)
    return False, str(counts)


run_script(check_queues)
