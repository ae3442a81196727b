# resources: cpus=1 memory_gb=1 seconds=20 tmpfs

"""A resumed continuous backup must not report a time as restorable that cannot be restored.

The backup has two files and is stopped. File 1 loses its second half, as in an interrupted move to another disk.
The control leaves it intact. A refusal to resume holds the promise.
"""
import os, time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        directory, client = Path(cluster.root, "backups"), Connection(cluster.ports[0])
        client.call_until_success("MSET", *(part for index in range(1000) for part in (f"account:{index}", 500)))
        for _ in range(2):
            backup = cluster.start_continuous_backup(directory)
            time.sleep(1.5)
            backup.terminate()
            backup.wait(30)
        first_file = directory / "0000000001.backup"
        if not IS_CONTROL:
            os.truncate(first_file, first_file.stat().st_size // 2)

        backup = cluster.start_command("backup", "--connect", cluster.addresses, "--continuous", directory)
        wait_or_fail(lambda: backup.poll() is not None or "restorable from" in backup.read_output(), 60, "the resumed backup")
        if backup.poll() is not None:
            return IS_CONTROL, "the backup refused the directory: " + backup.read_output()
        time.sleep(2)
        backup.terminate()
        backup.wait(30)
        print(backup.read_output())
        exit_code, output = cluster.run_command("verify-backup", directory, check=False)
        return exit_code != 0, f"the backup reported a restorable range; verify-backup exited with {exit_code}: {output}"


run_script(check_promise)
