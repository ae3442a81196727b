# resources: cpus=3 memory_gb=2 seconds=50

"""A restored key has the TTL that it had left, plus at most 1 s.

Under a load without TTLs, each shard gets its first key with a TTL while the backup chooses its snapshots.
In the control, each shard already has such a key.
"""
import threading
import os, time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail
from checks.harness.slots import compute_slot

SHARD_COUNT, TTL_MS, IDLE_SECONDS, WRITE_INTERVAL_SECONDS = 32, 60_000, 30, 0.03


def check_promise():
    keys = list({compute_slot(f"hold:{index}") * SHARD_COUNT >> 16: f"hold:{index}" for index in range(1000)}.values())
    with LocalCluster("--shards", SHARD_COUNT, "--zone-rtt-ms", 100) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        clients, path = [Connection(source.ports[0]) for _ in keys], source.root + "/backup"
        for key in keys if IS_CONTROL else []:
            clients[0].call_until_success("SET", f"{{{key}}}:earlier", "value", "EX", 3600)
        time.sleep(IDLE_SECONDS)

        def add_to_counters():
            client, deadline = Connection(source.ports[1]), time.monotonic() + 60
            while not os.path.exists(path) and time.monotonic() < deadline:
                client.call_pipeline([("MULTI",), *(("ADD", f"{{{key}}}:counter", 1) for key in keys), ("EXEC",)])

        for _ in range(4):
            threading.Thread(target=add_to_counters, daemon=True).start()
            time.sleep(0.05)
        backup = source.start_command("backup", "--connect", source.addresses, path, "--threads", 256)
        partial_file = Path(path + ".partial")
        wait_or_fail(lambda: partial_file.exists() and partial_file.stat().st_size > 0, 60, "the backup's header")
        for client, key in zip(clients, keys):
            threading.Thread(target=client.call, args=("SET", key, "value", "PX", TTL_MS), daemon=True).start()
            time.sleep(WRITE_INTERVAL_SECONDS)
        backup.wait(60)
        target_client = Connection(target.ports[0])
        print(target.run_command("restore", "--connect", target.addresses, path)[1])
        ttls_ms = [target_client.call_until_success("PTTL", key) for key in keys]
        excessive_ttls_ms = [ttl_ms for ttl_ms in ttls_ms if ttl_ms > TTL_MS + 1000]
        return bool(excessive_ttls_ms), f"keys were written with PX {TTL_MS}; restored TTLs over {TTL_MS + 1000} ms: {excessive_ttls_ms}"


run_script(check_promise)
