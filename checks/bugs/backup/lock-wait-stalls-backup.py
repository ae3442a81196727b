# resources: cpus=3 memory_gb=2 seconds=40

"""A continuous backup has every change within about 250 ms, and saves every acknowledged commit on SIGTERM.

One commit waits for a lock, without any fault, while unrelated commits are acknowledged. The control omits that commit.
"""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, encode_command
from checks.harness.script import IS_CONTROL, run_script

WRITE_COUNT = 10


def check_promise():
    with LocalCluster() as source, LocalCluster("--servers", 1, port_offset=100) as target:
        client, holder, waiter = (Connection(source.ports[0]) for _ in range(3))
        path = source.root + "/backup"
        backup = source.start_continuous_backup(path)
        holder.call_until_success("TXN.BEGIN", "GETFORUPDATE", "account")
        if not IS_CONTROL:
            token = waiter.call_until_success("TXN.BEGIN", "LOCKTIMEOUT", 25_000)[0]
            writes = [part for index in range(8) for part in ("SET", f"receipt:{index}", 1)]
            waiter.socket.sendall(encode_command(("TXN.COMMIT", token, "SET", "account", 1, *writes)))
        for index in range(WRITE_COUNT):
            time.sleep(1)
            client.call_until_success("SET", f"unrelated:{index}", 1)
        print(source.run_command("status", "--connect", source.addresses, check=False)[1])
        backup.terminate()
        backup.wait(30)
        print(backup.read_output())
        target.run_command("restore", "--connect", target.addresses, path)
        key_count = len(Connection(target.ports[0]).scan_keys("unrelated:"))
        return key_count < WRITE_COUNT, f"the backup has {key_count} of {WRITE_COUNT} commits, acknowledged one per second before SIGTERM"


run_script(check_promise)
