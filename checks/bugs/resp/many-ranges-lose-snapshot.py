# resources: cpus=1 memory_gb=2 seconds=30 tmpfs

"""One transaction's scans share one snapshot, so they must not exhaust a shard's 16 retained snapshots.

A parallel scan has 20 slot ranges for each shard, and another server restarts. --control uses 4 for each.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script

KEY_COUNT, SLOT_COUNT, SHARD_COUNT = 3000, 1 << 16, 3


def check():
    with LocalCluster("--shards", SHARD_COUNT, heap_mb=512) as cluster:
        time.sleep(4)
        connection = Connection(cluster.ports[0])
        for start in range(0, KEY_COUNT, 100):
            assert connection.call("MSET", *[part for index in range(start, start + 100) for part in (f"account:{index}", 1)]) == "OK"
        range_count = SHARD_COUNT * (4 if IS_CONTROL else 20)
        # The encoding of SlotCursor.ofRange.
        cursors = ["02%04x01%04x" % ((index + 1) * SLOT_COUNT // range_count - 1, index * SLOT_COUNT // range_count)
                   for index in range(range_count)]
        token, keys, page_count = connection.call("TXN.BEGIN", "READONLY")[0], set(), 0
        while cursors:
            if page_count == 2 * range_count:
                cluster.send_signal(1, signal.SIGKILL)
                time.sleep(0.5)
                cluster.start_server(1)
            reply = connection.call("TXN.SCAN", token, "account:", cursors.pop(0), "COUNT", 5)
            page_count += 1
            if isinstance(reply, RespError):
                if page_count <= 2 * range_count:
                    raise RuntimeError(reply)
                return True, f"page {page_count} of {range_count} ranges: {reply}"
            keys.update(reply[1][::2])
            cursors += [] if reply[0] == "0" else [reply[0]]
        return len(keys) != KEY_COUNT, f"{len(keys)} of {KEY_COUNT} keys in {range_count} ranges"


run_script(check)
