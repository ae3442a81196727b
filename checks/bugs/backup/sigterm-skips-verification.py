# resources: cpus=1 memory_gb=1 seconds=20 tmpfs

"""A resumed continuous backup that is stopped during its verification must not report a restorable range.
No stop ends with the exit code of the signal.

File 1 is replaced by a named pipe without a writer, which stands for a long verification. The control leaves it intact.
"""
import os
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        directory = Path(cluster.root, "backups")
        for _ in range(2):
            backup = cluster.start_continuous_backup(directory)
            backup.terminate()
            if backup.wait(30) not in (0, 1):
                return True, f"backup exited with {backup.returncode} after SIGTERM"
        if not IS_CONTROL:
            os.remove(directory / "0000000001.backup")
            os.mkfifo(directory / "0000000001.backup")
        manifest = (directory / "manifest").read_bytes()
        backup = cluster.start_command("backup", "--connect", cluster.addresses, "--continuous", directory)
        wait_or_fail(lambda: backup.poll() is not None or (directory / "manifest").read_bytes() != manifest, 60, "the resumed backup")
        backup.terminate()
        backup.wait(30)
        return ("restorable from" in backup.read_output()) != IS_CONTROL, backup.read_output()


run_script(check_promise)
