"""Sends the same random RESP commands to two builds, and compares their replies, feeds and scans.

Usage: PYTHONPATH=. python3 compare_releases.py LAUNCHER BASE_PORT REFERENCE_LAUNCHER SEED SECONDS
"""

import json
import random
import re
import sys
import threading
import time
from collections import Counter
from typing import Any

from checks.harness.process_cluster import ManualCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import Result, log_event, run_script

RANDOM = random.Random(int(sys.argv[4]))
NUMBERS = [0, 1, -1, 7, -500, 127, 128, 2**31, -(2**31) - 1, 2**62, -(2**62), 2**63 - 1, -(2**63), 10**18]
VALUES: list[object] = [
    *NUMBERS,
    "",
    "-0",
    "007",
    "+1",
    " 1",
    "1 ",
    "-",
    "1.0",
    2**63,
    -(2**63) - 1,
    "COMMITTED",
    b"\0",
]
LENGTHS = [14, 15, 16, 17, 27, 28, 29, 127, 128, 241, 242, 249, 250, 251, 252, 256, 257, 16383, 16384, 65536]
# Multiples of the generator polynomial have the same CRC-32C, which is the hash of a key.
COLLIDING_KEYS: list[object] = [(0x105EC76F1 * factor).to_bytes(8, "little") for factor in (0, 1, 2, 4)]
KEYS: list[object] = [
    *("", "{", "{}", "}{", "{a}", "{a}b", b"\0", b"\xff", b"a\0", b"a\0\0", b"\xff" * 9, "a\r\nb"),
    *COLLIDING_KEYS,
    *("k" * length for length in (1, 7, 8, 9, 28, 29, 127, 128, 220, 256, 257, 4095, 4096)),
]


def draw_value() -> object:
    return RANDOM.choice(VALUES) if RANDOM.random() < 0.85 else RANDOM.randbytes(RANDOM.choice(LENGTHS))


def draw_operation(keys: list[object]) -> list[object]:
    key, delta = RANDOM.choice(keys), RANDOM.choice(NUMBERS[: RANDOM.choice([5, 14])])
    operations: list[list[object]] = [
        *(["SET", key, draw_value()], ["SET", key, delta], ["SETEX", key, 10**5, draw_value()], ["DEL", key]),
        *(["ADD", key, delta], ["ADD", key, delta], ["ADDMIN", key, delta, RANDOM.choice(NUMBERS)]),
    ]
    conditions: list[list[object]] = [["IFEQ", key, draw_value()], ["IFABSENT", key], ["IFEXISTS", key]]
    return RANDOM.choice(conditions if RANDOM.random() < 0.1 else operations)


def draw_plain_command(keys: list[object]) -> list[object]:
    key, other = RANDOM.choice(keys), RANDOM.choice(keys)
    commands: list[list[object]] = [
        *(["GET", key], ["MGET", *keys], ["EXISTS", key, other], ["DEL", key, other], ["PERSIST", key]),
        *(["SET", key, draw_value(), *RANDOM.choice([[], ["NX"], ["XX"], ["EX", "100000"]])], ["INCR", key]),
        *(["INCRBY", key, RANDOM.choice(NUMBERS)], ["ADD", key, RANDOM.choice(NUMBERS)], ["EXPIRE", key, 10**5, "NX"]),
        *(["ADD", key, RANDOM.choice(NUMBERS), "MIN", 0], ["MSET", key, draw_value(), other, draw_value()]),
    ]
    return RANDOM.choice(commands)


def run_step(connection: Connection, kind: str, keys: list[object], words: list[Any], number: int) -> Any:
    if kind == "exec":
        return connection.call_pipeline([["TXN.EXEC", f"record:{number}", *words]]) + [connection.call("MGET", *keys)]
    if kind == "multi":
        return connection.call_pipeline([["MULTI"], *words, ["EXEC"]])
    if kind == "plain":
        return [connection.call(*command) for command in words]
    reply = connection.call("TXN.BEGIN", "GET" if number % 2 else "GETFORUPDATE", *keys[: 1 + number % 3])
    return reply if isinstance(reply, RespError) else [reply[1:], connection.call("TXN.COMMIT", reply[0], *words)]


def normalize_reply(reply: Any) -> Any:
    """Which of several failing operations is named depends on the order of the shards' replies."""
    if isinstance(reply, list):
        return list(map(normalize_reply, reply))
    return reply.code if isinstance(reply, RespError) else reply


def list_feed_writes(lines: list[str]) -> list[str]:
    commits = [json.loads(line) for line in lines if line.startswith('{"type":"commit"')]
    texts = [
        json.dumps(sorted(commit["writes"], key=lambda write: write.get("key", "") + write.get("key_base64", "")))
        for commit in commits
    ]
    return [re.sub(r'"ttl_ms": \d+|"value\w*": "[^"]*", "idempotency_record"', "", text) for text in texts]


def compare_builds() -> Result:
    reference = ManualCluster(3, 50)
    reference.launcher = sys.argv[3]
    counts: Counter[str] = Counter()
    with ManualCluster(3) as candidate, reference:
        clusters, feeds, outputs = (candidate, reference), [], []
        for cluster in clusters:
            for server in cluster.list_servers():
                server.options = {"--cache-mb": 1}
            cluster.initialize("--shards", 2)
            cluster.run_checked("feed", "--retention", "1h")
            feeds.append(feed := cluster.start_command("changes"))
            assert feed.stdout
            outputs.append(lines := [feed.stdout.readline()])
            threading.Thread(target=lines.extend, args=[feed.stdout], daemon=True).start()
        connections = [cluster[1].connect() for cluster in clusters]
        deadline = time.monotonic() + int(sys.argv[5])
        while time.monotonic() < deadline and counts["differences"] < 5:
            keys = RANDOM.sample(RANDOM.choice([KEYS, KEYS, COLLIDING_KEYS]), RANDOM.randint(1, 4))
            kind = RANDOM.choice(["exec", "token", "multi", "plain"])
            words: list[Any] = [draw_plain_command(keys) for _ in range(RANDOM.randint(1, 4))]
            if kind in ("exec", "token"):
                words = [word for _ in range(RANDOM.choice([1, 2, 3, 5, 12])) for word in draw_operation(keys)]
            counts["steps"] += 1
            replies = [run_step(connection, kind, keys, words, counts["steps"]) for connection in connections]
            if normalize_reply(replies[0]) != normalize_reply(replies[1]):
                counts["differences"] += 1
                log_event(
                    "DIFFERENCE",
                    kind,
                    *(re.sub(r"(.{1,4}?)\1{20,}", r"\1...", repr(part))[:700] for part in (words, *replies)),
                )
            elif replies[0] != replies[1]:
                counts["other messages"] += 1
                if counts["other messages"] < 5:
                    log_event("MESSAGE", *(repr(reply)[:300] for reply in replies))
        time.sleep(3)
        for feed in feeds:
            feed.kill()
        writes = [list_feed_writes(lines) for lines in outputs]
        counts["feed commits"] = len(writes[0])
        for text in list((Counter(writes[0]) - Counter(writes[1])) + (Counter(writes[1]) - Counter(writes[0])))[:6]:
            counts["differences"] += 1
            log_event("FEED", text in writes[0], text[:500])
        for server in candidate.list_servers():
            server.stop()
        for server in candidate.list_servers():
            server.start()
        candidate.wait_until_ready(90)
        states = []
        for cluster in clusters:
            connection = cluster[2].connect()
            values = connection.call_until_deadline("MGET", *KEYS)
            connection.returns_bytes = False
            states.append((values, connection.scan_keys()))
        counts["differences"] += states[0] != states[1]
    return counts["differences"], str(counts)


run_script(compare_builds)
