"""Probes every shard of a cluster of which some servers are down."""

import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.process_cluster import ProcessCluster, Server, try_command, wait_for_reply
from checks.harness.script import require_setup
from checks.harness.slots import find_shard_key

# Voters exclude a silent one after about 2 s. The rest is for a slow machine.
EXCLUSION_SECONDS = 6


def write_shard_keys(cluster: ProcessCluster) -> dict[int, str]:
    """Writes one key to each data shard, and returns the keys by shard id."""
    keys_by_shard = {
        shard["id"]: find_shard_key(shard, "key") for shard in cluster.get_status()["shards"] if shard["id"]
    }
    for key in keys_by_shard.values():
        require_setup(wait_for_reply(cluster[1], 20, "SET", key, "before") == "OK", f"SET {key} failed")
    return keys_by_shard


def list_stopped_shards(server: Server, keys_by_shard: dict[int, str], timeout_seconds: float = 40) -> list[int]:
    """Returns the ids of the shards that have not returned and rewritten their key within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds

    def wait_until_serving(key: str) -> bool:
        while time.monotonic() < deadline:
            if try_command(server, "GET", key) == "before" and try_command(server, "SET", key, "before") == "OK":
                return True
            time.sleep(0.05)
        return False

    with ThreadPoolExecutor(len(keys_by_shard)) as pool:
        results = list(pool.map(wait_until_serving, keys_by_shard.values()))
    return [shard_id for shard_id, has_served in zip(keys_by_shard, results, strict=True) if not has_served]
