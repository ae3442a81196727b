# resources: cpus=1 memory_gb=1.5 seconds=25 tmpfs

"""A continuous backup must have every commit up to the time that it reports as restorable.

The operator prepares the next backup with `mv backups backups.old && mkdir backups`, and later stops the old one.
The control creates the new directory under another name. A backup that exits with 1 at the rename holds the promise.
"""
import time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        directory, client = Path(source.root, "backups"), Connection(source.ports[0])
        old_directory = directory if IS_CONTROL else Path(source.root, "backups.old")
        backup = source.start_continuous_backup(directory)
        time.sleep(1.5)
        directory.rename(old_directory)
        Path(source.root, "backups.new" if IS_CONTROL else "backups").mkdir()
        for index in range(50):
            client.call_until_success("SET", f"payment:{index}", 500)
            time.sleep(0.05)
        time.sleep(2)
        if backup.poll() == 1:
            return False, "the backup reported the rename: " + backup.read_output().splitlines()[-1]
        backup.terminate()
        print(f"backup: exit code {backup.wait(30)}: {backup.read_output().splitlines()[-1]}")
        print(target.run_command("restore", "--connect", target.addresses, old_directory)[1])
        restored_count = len(Connection(target.ports[0]).scan_keys("payment:"))
        return restored_count != 50, f"restore exited with 0, with {restored_count} of 50 acknowledged payments"


run_script(check_promise)
