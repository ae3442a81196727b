"""Releases before 1.0.0 refuse a directory that 1.0.0 has opened (docs/storage.md, CHANGELOG.md).

OLD_LAUNCHER is the launcher of f4813b2. The control uses CONTROL_LAUNCHER, that of c272b4d.
"""
from common import *


def check_promise():
    with Cluster("--servers", 1) as cluster:
        Connection(cluster.ports[0]).call_until_success("SET", "key", 1)
        cluster.send_signal(0, signal.SIGTERM)
        wait_until(lambda: not cluster.is_running(0), 30, "the server's exit")
        cluster.launcher = os.environ["CONTROL_LAUNCHER" if IS_CONTROL else "OLD_LAUNCHER"]
        exit_code, output = cluster.start_servers(check=False)
        return exit_code == 0, f"the earlier build's 'cluster start' exited with {exit_code}: {output.splitlines()[-1][-100:]}"


run_script(check_promise)
