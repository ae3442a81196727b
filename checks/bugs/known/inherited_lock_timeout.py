# resources: cpus=1 memory_gb=2 seconds=20 tmpfs

"""A pipelined plain command gets LOCK_TIMEOUT only after a lock wait of its own.

Usage: SCRIPT LAUNCHER BASE_PORT [--control]. The control sends the commands one at a time.
"""
import sys, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import run_script

COMMAND_COUNT, LOCK_WAIT_SECONDS = 6, 1.3


def check():
    with LocalCluster("--servers", 3, heap_mb=512, uses_optimizing_jit=True) as cluster:
        holder, writer = Connection(cluster.ports[0]), Connection(cluster.ports[1])
        holder.call("TXN.BEGIN", "GETFORUPDATE", "locked")
        commands = [("MSET", "locked", index, f"other:{index}", index) for index in range(COMMAND_COUNT)]
        start_time = time.monotonic()
        replies = [writer.call(*command) for command in commands] if "--control" in sys.argv else writer.call_pipeline(commands)
        elapsed_seconds = time.monotonic() - start_time

    timeout_count = [get_outcome(reply) for reply in replies].count("LOCK_TIMEOUT")
    return elapsed_seconds < 0.9 * LOCK_WAIT_SECONDS * timeout_count, f"{timeout_count} of {COMMAND_COUNT} ordered commands got LOCK_TIMEOUT within {elapsed_seconds:.1f} s"


run_script(check)
