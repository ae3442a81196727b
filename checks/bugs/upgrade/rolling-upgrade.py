# resources: cpus=3 memory_gb=2.5 seconds=130

"""A cluster of 1.2.0 upgrades one server at a time, rolls back, upgrades again and finalizes, and loses no payment.

The Java client of 1.2.0, from OLD_LAUNCHER, makes the payments and audits them.
The control restarts the servers on 1.2.0 only.
After the finalization, 1.2.0 refuses the directories.
"""

import os
import re
import signal
import sys

from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

OLD_LAUNCHER = os.environ["OLD_LAUNCHER"]
NEW_LAUNCHER = OLD_LAUNCHER if IS_CONTROL else sys.argv[1]


def restart_servers(cluster, launcher, stop_signal):
    cluster.launcher = launcher
    for index in range(3):
        cluster.send_signal(index, stop_signal)
        wait_or_fail(lambda index=index: not cluster.is_running(index), 60, "the server's exit")
        cluster.start_servers("--server", index + 1)
        wait_or_fail(
            lambda: (
                cluster.run_command("status", "--connect", cluster.addresses, "--check-shards", check=False)[0] == 0
            ),
            60,
            "healthy shards",
        )


def check_promise():
    with LocalCluster("--shards", 6, launcher=OLD_LAUNCHER) as cluster:
        path = cluster.root + "/backup"
        backup = cluster.start_continuous_backup(path)
        phases = [
            ("upgrade", NEW_LAUNCHER, signal.SIGTERM),
            ("rollback", OLD_LAUNCHER, signal.SIGKILL),
            ("second upgrade", NEW_LAUNCHER, signal.SIGKILL),
            ("finalization", NEW_LAUNCHER, signal.SIGKILL),
        ]
        for name, launcher, stop_signal in phases:
            cluster.launcher = OLD_LAUNCHER
            bench = cluster.start_command(
                "bench",
                "--connect",
                cluster.addresses,
                "--customers",
                2000,
                "--merchants",
                20,
                "--rate",
                200,
                "--warmup-seconds",
                0,
                "--seconds",
                25,
            )
            wait_or_fail(
                lambda bench=bench: re.search(r"^ +2 s ", bench.read_output(), re.M) or bench.poll() is not None,
                90,
                "payments",
            )
            if name == "finalization":
                cluster.launcher = launcher
                print(cluster.run_command("upgrade", "finalize", "--connect", cluster.addresses)[1])
            restart_servers(cluster, launcher, stop_signal)
            if bench.wait(120) != 0:
                return True, f"the payments during the {name} ended with: {bench.read_output()[-600:]}"
            print(name, bench.read_output().splitlines()[-1])
        if backup.poll() is not None:
            return True, f"the backup of 1.2.0 exited: {backup.read_output()[-300:]}"
        backup.terminate()
        backup.wait(30)
        if not IS_CONTROL:
            cluster.stop_server(0)
            cluster.launcher = OLD_LAUNCHER
            cluster.start_server(0)
            if cluster.is_running(0) or "is too old for cluster version 4" not in cluster.read_log(0):
                return True, f"1.2.0 did not refuse a finalized directory: {cluster.read_log(0)[-300:]}"
            cluster.launcher = NEW_LAUNCHER
        exit_code, output = cluster.run_command("verify-backup", path, check=False)
        return exit_code != 0, f"all {len(phases)} audits passed; {output}"


run_script(check_promise)
