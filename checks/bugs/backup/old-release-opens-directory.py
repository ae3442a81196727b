# resources: cpus=3 memory_gb=4 seconds=30

"""Releases before 1.0.0 refuse a directory that 1.0.0 has opened (docs/storage.md, CHANGELOG.md).

OLD_LAUNCHER is the launcher of f4813b2. The control uses CONTROL_LAUNCHER, that of c272b4d.
"""
import os, signal

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        Connection(cluster.ports[0]).call_until_success("SET", "key", 1)
        cluster.send_signal(0, signal.SIGTERM)
        wait_or_fail(lambda: not cluster.is_running(0), 30, "the server's exit")
        cluster.launcher = os.environ["CONTROL_LAUNCHER" if IS_CONTROL else "OLD_LAUNCHER"]
        exit_code, output = cluster.start_servers(check=False)
        return exit_code == 0, f"the earlier build's 'cluster start' exited with {exit_code}: {output.splitlines()[-1][-100:]}"


run_script(check_promise)
