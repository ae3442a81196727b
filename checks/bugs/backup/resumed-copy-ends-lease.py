# resources: cpus=1 memory_gb=2.5 seconds=50 tmpfs

"""A refused `backup --continuous` on an old copy of a directory must not stop the running backup of the original.

The copy is too old once the shards have dropped the changes after its end: after one hour, or here after CHANGE_BYTES,
which exceed a replica's share of the free space. The control does not run the command on the copy.
"""
import os, shutil, time

from checks.harness.local_cluster import SmallDiskCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

SHARD_COUNT, CHANGE_BYTES, VALUE_BYTES = 32, 24 << 20, 256 << 10


def check_promise():
    with SmallDiskCluster("--shards", SHARD_COUNT) as cluster:
        path, copy_path = cluster.root + "/backup", cluster.root + "/copy"
        backup = cluster.start_continuous_backup(path)
        os.mkdir(copy_path, 0o700)
        for name in ("manifest", "0000000001.backup"):
            shutil.copy(f"{path}/{name}", copy_path)
        connection = Connection(cluster.ports[0])
        for _ in range(CHANGE_BYTES // VALUE_BYTES):
            connection.call_until_success("SET", "document", os.urandom(VALUE_BYTES))
            time.sleep(0.08)
        time.sleep(2)
        if backup.poll() is not None:
            raise RuntimeError(f"the backup exited before the trigger: {backup.read_output()}")
        if not IS_CONTROL:
            print("copy:", cluster.run_command("backup", "--connect", cluster.addresses, "--continuous", copy_path,
                                               check=False, timeout_seconds=30))
        connection.call_until_success("SET", "payment", "committed")
        time.sleep(3)
        if backup.poll() is None:
            return False, "the original backup still runs"
        repeat = cluster.start_command("backup", "--connect", cluster.addresses, "--continuous", path)
        wait_or_fail(lambda: repeat.poll() is not None or "Resuming" in repeat.read_output(), 30, "the repeated command")
        return True, f"the original backup exited: {backup.read_output().splitlines()[-1]}; its repeat: {repeat.read_output()}"


run_script(check_promise)
