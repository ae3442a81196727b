"""Upgrades, rolls back, upgrades again and finalizes three servers while `probekv bench` runs and audits.

Usage: PYTHONPATH=. python3 upgrade_bench.py LAUNCHER BASE_PORT OLD_LAUNCHER BENCH_LAUNCHER SECONDS [bench options]
"""

import signal
import subprocess
import sys
import time

from checks.harness.java import create_environment
from checks.harness.process_cluster import ManualCluster
from checks.harness.script import Result, get_launcher, log_event, require_setup, run_script, wait_until

OLD_LAUNCHER, BENCH_LAUNCHER, SECONDS, *BENCH_OPTIONS = sys.argv[3:]


def restart_servers(cluster: ManualCluster, launcher: str) -> None:
    cluster.launcher = launcher
    for server in cluster.list_servers():
        require_setup(server.is_running(), f"server {server.number} exited: {server.describe_exit()}")
        server.stop(signal.SIGKILL if server.number == 2 else signal.SIGTERM)
        server.start().wait_until_ready()
        log_event("server", server.number, "runs", launcher)
        time.sleep(1)


def check_upgrade() -> Result:
    cluster = ManualCluster(3)
    cluster.launcher = OLD_LAUNCHER
    with cluster:
        for server in cluster.list_servers():
            server.loop_count, server.heap_mb = 2, 768
            server.options = {"--storage-memory-mb": 128}
        cluster.initialize("--shards", 6)
        output_file = cluster.root / "bench.log"
        command = [BENCH_LAUNCHER, "bench", "--connect", cluster.format_addresses(), "--seconds", SECONDS]
        with output_file.open("w") as output:
            environment = create_environment("-Xms512m -Xmx1g")
            bench = subprocess.Popen([*command, *BENCH_OPTIONS], stdout=output, stderr=output, env=environment)
        try:
            require_setup(wait_until(lambda: "committed/s" in output_file.read_text(), 60), "the load did not start")
            for launcher in (get_launcher(), OLD_LAUNCHER, get_launcher()):
                restart_servers(cluster, launcher)
            log_event(cluster.run_checked("upgrade finalize"))
            require_setup("Auditing" not in output_file.read_text(), "the load ended before the upgrade")
            cluster[1].stop()
            cluster[1].start().wait_until_ready()
            bench.wait(int(SECONDS) + 90)
        finally:
            bench.kill()
            print(output_file.read_text())
        exits = [server.describe_exit() for server in cluster.list_servers() if not server.is_running()]
        return bench.returncode or exits, f"bench exited with {bench.returncode}; exited servers: {exits}"


run_script(check_upgrade)
