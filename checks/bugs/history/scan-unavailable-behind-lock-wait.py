# resources: cpus=1 memory_gb=2 seconds=15 tmpfs

"""On a healthy cluster, a scan of keys that nobody locks or writes does not get UNAVAILABLE.

A commit of other keys waits 6 s for a lock, within its 10 s lock timeout. With --control that lock is free.
"""
import threading
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, encode_command
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--shards", 4, "--server-option", "no-balancing=true") as cluster:
        holder, writer, reader = (Connection(port) for port in cluster.ports)
        assert reader.call("SET", "{report}:1", "1") == "OK"
        token = holder.call("TXN.BEGIN", "GETFORUPDATE", "unused" if IS_CONTROL else "account:0")[0]
        writer.socket.sendall(encode_command(["TXN.EXEC", "payment:1", *(word for index in range(40) for word in ("SET", f"account:{index}", 1))]))
        release = threading.Timer(6, holder.call, ("TXN.ROLLBACK", token))
        release.start()
        time.sleep(1)
        page = reader.call("TXN.SCAN", reader.call("TXN.BEGIN", "READONLY")[0], "{report}:", 0)
        release.join()
        assert writer.read_reply() == "OK"
        return isinstance(page, RespError), f"TXN.SCAN got {page}"


run_script(check)
