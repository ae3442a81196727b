# resources: cpus=1 memory_gb=1.5 seconds=15 tmpfs

"""Two resumed copies of one `.partial` file both succeed.

The first is paused while the second finishes. The control does not run the second.
"""
import shutil, signal
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        call = Connection(cluster.ports[0]).call_until_success
        call("MSET", *(part for index in range(2000) for part in (f"account:{index}", 1)))
        arguments = ["backup", "--connect", cluster.addresses, "--threads", 1]
        partial_path = Path(cluster.root, "first.partial")
        backup = cluster.start_command(*arguments, cluster.root + "/first")
        backup.kill_when(lambda: partial_path.exists() and partial_path.stat().st_size > 100, "the first block")
        backup.wait(30)
        shutil.copy(partial_path, cluster.root + "/second.partial")
        backup = cluster.start_command(*arguments, cluster.root + "/first")
        backup.pause_when(lambda: "Resuming" in backup.read_output(), "the resumed backup")
        if not IS_CONTROL:
            cluster.run_command(*arguments, cluster.root + "/second")
        call("SET", "account:0", 2)
        backup.send_signal(signal.SIGCONT)
        exit_code = backup.wait(60)
        return exit_code != 0, f"the first backup exited with {exit_code}: {backup.read_output().splitlines()[-1]}"


run_script(check_promise)
