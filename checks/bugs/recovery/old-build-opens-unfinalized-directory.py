# resources: cpus=3 memory_gb=4 seconds=30

"""Before `upgrade finalize`, release 1.0.0 must open this release's directory, and earlier builds must refuse it.

OLD_LAUNCHER is the launcher of release 1.0.0, and OLDER_LAUNCHER that of f4813b2. --control finalizes the upgrade.
"""
import os, signal, subprocess

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def run_scenario():
    cluster = ProcessCluster("a", 1)
    new_launcher, cluster.launcher = cluster.launcher, os.environ["OLD_LAUNCHER"]
    with cluster:
        server = cluster[1]
        server.stop(signal.SIGTERM)
        cluster.launcher = new_launcher
        write_keys(server.start().wait_until_ready(), "committed")
        if IS_CONTROL:
            subprocess.run([new_launcher, "upgrade", "finalize", "--connect", server.address], check=True)
        server.stop(signal.SIGTERM)
        cluster.launcher = os.environ["OLDER_LAUNCHER"]
        server.start()
        require_setup(wait_until(lambda: not server.is_running() or server.fetch_page("/ready")[0] == 200, 60),
                      "f4813b2 neither exits nor serves")
        if server.process.poll() != 1:
            return True, f"f4813b2 has the exit code {server.process.poll()}"
        log_event(server.log_file.read_text()[-600:])
        cluster.launcher = new_launcher if IS_CONTROL else os.environ["OLD_LAUNCHER"]
        server.start().wait_until_ready()
        is_readable = wait_until(lambda: has_keys(server, "committed"), 20)
        return not is_readable, f"f4813b2 refused the directory; its keys are readable afterwards: {is_readable}"


run_script(run_scenario)
