"""Scans wait for in-doubt commits while a later named snapshot passes and is deleted. They must agree with GET."""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime

from checks.harness.java import JavaProgram
from checks.harness.process_cluster import ProcessCluster, Server, try_command, wait_for_reply
from checks.harness.resp import RespError
from checks.harness.script import Result, log_event, require_setup
from checks.harness.slots import find_shard_key

KEY_COUNT = 12


def compare_scan(
    server: Server, prefix: str, keys: list[str], begin_options: list[str], delay_seconds: float = 0
) -> str:
    """keys are pairs, each of which one transaction writes. The first of each has prefix."""
    with closing(server.connect(60)) as connection:
        if isinstance(reply := connection.call("TXN.BEGIN", "READONLY", *begin_options), RespError):
            return reply.code
        time.sleep(delay_seconds)
        page_size = random.choice([5, 1000])
        token, cursor, entries = reply[0], "", dict[str, str]()
        while cursor != "0":
            reply = connection.call("TXN.SCAN", token, prefix, (cursor or "0").encode("latin1"), "COUNT", page_size)
            if isinstance(reply, RespError):
                return reply.code
            cursor = reply[0]
            entries.update(zip(reply[1][::2], reply[1][1::2], strict=True))
        if isinstance(values := connection.call("TXN.GET", token, *keys), RespError):
            return values.code
    if [entries.get(key) for key in keys[::2]] != values[::2] or values[::2] != values[1::2]:
        log_event(f"the scan {begin_options} has {entries}, but TXN.GET {values}")
        return "VIOLATION wrong scans"
    return "scans with in-doubt commits" if "new" in values else "scans without them"


def delete_snapshot(deleter: JavaProgram, name: str) -> None:
    print(name, file=deleter.process.stdin, flush=True)
    deleter.read_until("DONE")


def run_round(cluster: ProcessCluster, deleter: JavaProgram, number: int) -> list[str]:
    placement, *shards = cluster.get_status()["shards"]
    scanned, stalled = sorted(shards, key=lambda shard: -len({*shard["replicas"]} & {*placement["replicas"]}))
    muted_servers = [cluster[server_id] for server_id in stalled["replicas"]]
    require_setup(not {*scanned["replicas"]} & {*stalled["replicas"]}, f"the shards share a server: {shards}")
    server = cluster[scanned["leader_id"]]
    cluster.choose_leader(0, min({*scanned["replicas"]} & {*placement["replicas"]}))
    tags = ["{" + find_shard_key(shard, f"round{number}") + "}" for shard in (scanned, stalled)]
    keys = [f"{tag}:key:{index}" for index in range(KEY_COUNT) for tag in tags]
    wait_for_reply(server, 30, "MSET", *(part for key in keys[:KEY_COUNT] for part in (key, "old")))
    snapshot_time = time.time() + 5 * (1 + (number % 4 == 3))
    for name, delay in (("deleted", 0), ("kept", 0.3))[: 1 + (number % 4 == 3)]:
        time_text = datetime.fromtimestamp(snapshot_time + delay, UTC).isoformat()
        cluster.run_checked("snapshot create", "--name", f"{name}{number}", "--at", time_text)
    time.sleep(max(0, snapshot_time - 0.8 - time.time()))
    with ThreadPoolExecutor(64) as pool:
        # The stalled shard logs its prepares, but its votes are lost.
        for muted in muted_servers:
            muted.block_peers(scanned["replicas"])
        time.sleep(0.12)
        for first in range(0, len(keys), 2):
            lifetime = ["SETEX", 600] if first % 4 else ["SET"]
            writes = [part for key in keys[first : first + 2] for part in (lifetime[0], key, *lifetime[1:], "new")]
            pool.submit(try_command, server, "TXN.EXEC", f"{tags[0]}:record:{first}", *writes)
        time.sleep(0.3)
        scans = [pool.submit(compare_scan, server, tags[0] + ":key:", keys, [])]
        for index in range(10):
            options = ["GET", tags[0] + ":other"]
            scans.append(pool.submit(compare_scan, server, tags[0] + ":key:", keys, options, 0.4 * index))
        time.sleep(0.6)
        if number % 4 == 3:
            kept_options = ["SNAPSHOT", f"kept{number}"]
            time.sleep(0.4)
            scans.append(pool.submit(compare_scan, server, tags[0] + ":key:", keys, kept_options))
        # These writes pass the snapshot's timestamp, and cause a checkpoint.
        for index in range(25 + 5 * (number % 3)):
            try_command(server, "SET", tags[0] + ":other", index)
            time.sleep(0.05)
        # The outcomes must follow the deletion, and precede the next checkpoint.
        for muted in muted_servers:
            muted.block_peers([])
        time.sleep(random.uniform(0, 0.12))
        delete_snapshot(deleter, f"deleted{number}")
        results = [scan.result() for scan in scans]
    cluster.wait_until_healthy()
    if number % 4 == 3:
        results.append(compare_scan(server, tags[0] + ":key:", keys, kept_options))
    log_event(Counter(results))
    return results


def check_in_doubt_scans(duration_seconds: int) -> Result:
    with (
        ProcessCluster("abcabc", 2, "--no-balancing") as cluster,
        JavaProgram("SnapshotDeleter.java", cluster.format_addresses()) as deleter,
    ):
        delete_snapshot(deleter, "none")
        counts: Counter[str] = Counter()
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            counts.update(run_round(cluster, deleter, counts["rounds"]))
            counts["rounds"] += 1
        require_setup(counts["scans with in-doubt commits"] or counts["VIOLATION wrong scans"], f"no case: {counts}")
        return counts["VIOLATION wrong scans"], str(dict(counts))
