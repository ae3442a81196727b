"""Injects faults into 200 idle shards, and checks their availability, stale reads and expiry.

Usage: PYTHONPATH=. python3 idle_shards.py LAUNCHER BASE_PORT SEED
"""

import random
import signal
import sys
import time

from checks.harness.process_cluster import ManualCluster, Server, try_command, wait_for_reply
from checks.harness.script import Result, log_event, run_script
from checks.harness.slots import find_shard_key

RANDOM = random.Random(int(sys.argv[3]))
FAULTS = ["kill", "restart", "pause", "isolate", "mute", "cut_link", "terminate", "wipe", "restart_all", "restart_two"]


def inject_fault(name: str, victim: Server, others: list[Server]) -> None:
    assert victim.process
    if name in ("kill", "terminate"):
        victim.stop(signal.SIGKILL if name == "kill" else signal.SIGTERM)
    elif name == "pause":
        victim.process.send_signal(signal.SIGSTOP)
    elif name in ("isolate", "mute", "cut_link"):
        victim.block_peers(server.number for server in others[: 1 if name == "cut_link" else 2])
        for server in others if name == "isolate" else []:
            server.block_peers([victim.number])
    else:
        servers = {"restart_all": [victim, *others], "restart_two": others}.get(name, [victim])
        for server in servers:
            server.stop()
        if name == "wipe":
            victim.erase_disk()
        for server in servers:
            server.loop_count = RANDOM.choice([1, 2])
            server.start()


def check_idle_shards() -> Result:
    failures = []
    with ManualCluster(3) as cluster:
        cluster.initialize("--shards", 200)
        keys = [find_shard_key(shard, "key") for shard in cluster.get_status()["shards"] if shard["id"]]
        wait_for_reply(cluster[1], 60, "MSET", *(word for key in keys for word in (key, 0)))
        for number, name in enumerate(RANDOM.sample(FAULTS, len(FAULTS)), 1):
            victim, *others = RANDOM.sample(cluster.list_servers(), 3)
            expiring_keys = [f"{{{key}}}:ttl" for key in keys[:5]]
            wait_for_reply(
                others[0],
                30,
                "TXN.EXEC",
                f"ttl:{number}",
                *(word for key in expiring_keys for word in ("SETEX", key, 11, 1)),
            )
            time.sleep(14)
            if (reply := try_command(others[0], "EXISTS", *expiring_keys)) != 0:
                failures.append(f"EXISTS of expired keys returned {reply}")
            inject_fault(name, victim, others)
            start_time = time.monotonic()
            reply = wait_for_reply(
                others[0], 60, "TXN.EXEC", f"add:{number}", *(word for key in keys for word in ("ADD", key, 1))
            )
            log_event(name, reply, f"after {time.monotonic() - start_time:.1f} s")
            if reply != "OK":
                return True, f"{name}: {reply} {cluster.list_unhealthy_shards()[:3]}"
            assert victim.process
            victim.process.send_signal(signal.SIGCONT)
            replies = [
                try_command(victim, "GET", key) for key in RANDOM.sample(keys, 2 if name in ("isolate", "mute") else 50)
            ]
            for server in cluster.list_servers():
                server.block_peers([])
                if not server.is_running():
                    server.start()
            replies += wait_for_reply(victim, 60, "MGET", *keys)
            if wrong := [reply for reply in replies if not isinstance(reply, str) and reply != b"%d" % number]:
                failures.append(f"{name}: read {wrong[:5]} instead of {number}")
            if not cluster.wait_until_ready(70):
                failures.append(f"{name}: {[server.fetch_page('/ready') for server in cluster.list_servers()]}")
            log_event("ready", failures)
    return failures, f"{len(FAULTS)} faults: {failures}"


run_script(check_idle_shards)
