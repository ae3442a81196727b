# resources: cpus=1 memory_gb=3 seconds=65 tmpfs

"""A backup that fails before it has anything to resume must not keep a lease. 64 leases refuse every backup.

The same command runs ATTEMPT_COUNT times (environment; default 1) while some shards have no quorum. The control has no outage.
With ATTEMPT_COUNT=64 the last backup, of the healthy cluster, is refused.
"""
import json, os, signal, time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

ATTEMPT_COUNT = int(os.environ.get("ATTEMPT_COUNT", 1))
MAX_CONCURRENT_COUNT = 22


def check_promise():
    with LocalCluster("--servers", 6) as cluster:
        # The shard of the restore marker must stay available, or the command waits before it takes a lease.
        for paused_indexes in ([] if IS_CONTROL else [(3, 4), (0, 1)]):
            for index in range(6):
                cluster.send_signal(index, signal.SIGSTOP if index in paused_indexes else signal.SIGCONT)
            time.sleep(3)
            if Connection(cluster.ports[2]).call("GET", "{probekv:restore}:") is None:
                break
        for start in range(0, ATTEMPT_COUNT, MAX_CONCURRENT_COUNT):
            attempts = [cluster.start_command("backup", "--connect", cluster.servers[2]["address"], Path(cluster.root, f"{index}.backup"),
                                              java_options="-Xmx64m")
                        for index in range(start, min(ATTEMPT_COUNT, start + MAX_CONCURRENT_COUNT))]
            print({attempt.wait(150) for attempt in attempts}, attempts[0].read_output())
        for index in range(6):
            cluster.send_signal(index, signal.SIGCONT)
        wait_or_fail(lambda: cluster.run_command("status", "--connect", cluster.addresses, "--check", check=False)[0] == 0, 60, "health")
        lease_count = json.loads(cluster.run_command("feed", "--connect", cluster.addresses, "--json")[1])["lease_count"]
        partial_count = len(list(Path(cluster.root).glob("*.partial")))
        exit_code, output = cluster.run_command("backup", "--connect", cluster.addresses, Path(cluster.root, "last.backup"), check=False)
        return (lease_count > partial_count,
                f"{lease_count} leases for {partial_count} resumable files; the next backup exited with {exit_code}: {output}")


run_script(check_promise)
