# resources: cpus=1 memory_gb=0.5 seconds=15

"""An idle server must accept one transaction within the size limits.

One server with a heap of 1 GiB and four shards gets a locking read of 100,000 keys of 80 bytes, ten times in turn.
--control gives the keys one hash tag, so that they are on one shard.
"""
import os, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script

KEY_COUNT, KEY_BYTES, ATTEMPT_COUNT = 100_000, 80, 10


def run_scenario():
    with LocalCluster("--servers", os.environ.get("SERVER_COUNT", 1), "--shards", 4, heap_mb=os.environ.get("HEAP_MB", 1024), uses_optimizing_jit=True) as cluster:
        keys = [f"{'{tag}' if IS_CONTROL else ''}account:{index}:".ljust(KEY_BYTES, "x") for index in range(KEY_COUNT)]
        connection = Connection(cluster.ports[0], 90)
        for attempt in range(1, ATTEMPT_COUNT + 1):
            time.sleep(1)
            used_bytes = cluster.sum_metric("memory_used_bytes")
            reply = connection.call("TXN.BEGIN", "GETFORUPDATE", *keys)
            if not isinstance(reply, RespError):
                reply = connection.call("TXN.COMMIT", reply[0], "SET", keys[0], 1)
            if reply == "OK":
                return False, f"attempt {attempt} committed"
            if reply.code != "OVERLOADED":
                raise RuntimeError(reply)
        return True, f"{ATTEMPT_COUNT} attempts failed, the last with {used_bytes:.0f} bytes in use before it: {reply}"


run_script(run_scenario)
