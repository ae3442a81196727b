# resources: cpus=1.5 memory_gb=2 seconds=50

"""A server neither migrates nor joins while a member runs cluster version 1, and migrates once all have stopped.

LAUNCHER_1_1 runs the directories of 1.0.0 without a finalization. There is no control.
"""

import os
from pathlib import Path

from checks.fixtures.cluster import FixtureCluster, isolate_script
from checks.harness.script import get_launcher, require_setup, run_script, wait_until


def run_server(cluster, data_directory, address):
    """Returns the output of a server that exits with an error within 30 s, and otherwise the empty string."""
    options = ("--data-dir", data_directory, "--zone", cluster.servers[2]["zone"], "--listen", address)
    process = cluster.start_command("server", *options, "--loops", 1, "--seeds", cluster.servers[0]["address"])
    has_failed = wait_until(lambda: process.poll() is not None, 30) and process.returncode != 0
    process.kill()
    return process.read_output() if has_failed else ""


def read_files(directory):
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


def check():
    isolate_script()
    with FixtureCluster("3923dc48", os.environ["LAUNCHER_1_1"]) as cluster:
        require_setup(cluster.describe_version().startswith("Cluster version 1,"), "cluster version 1")
        cluster.stop_server(2)
        cluster.launcher, server = get_launcher(), cluster.servers[2]
        files = read_files(server["data_dir"])
        output = run_server(cluster, server["data_dir"], server["address"])
        if "Stop all servers" not in output or read_files(server["data_dir"]) != files:
            return True, f"the upgraded member changed its directory, or got no remedy: {output[-400:]}"
        output = run_server(cluster, cluster.root + "/joiner", f"127.0.0.1:{cluster.base_port + 50}")
        if "is too new for cluster version 1" not in output:
            return True, f"a new server was not refused: {output[-400:]}"
        if not cluster.describe_version().startswith("Cluster version 1,"):
            return True, f"the running servers changed: {cluster.describe_version()}"

        cluster.stop_servers()
        cluster.start_servers()
        differences, version = cluster.list_differences(), cluster.describe_version()
        return differences or not version.startswith("Cluster version 2,"), f"{version}; differences: {differences[:5]}"


run_script(check)
