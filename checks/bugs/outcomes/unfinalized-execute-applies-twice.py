# resources: cpus=1 memory_gb=1 seconds=25 tmpfs

"""Before `upgrade finalize`, copies of an execute that start within half of the record's TTL apply at most once.

LAUNCHER_1_1 (release 1.1.0) creates the cluster, which restarts with LAUNCHER. A payment with a record TTL of 6 s commits, and is
repeated at once while its account is locked for 7.5 s. --control finalizes first.
"""
import os, sys

from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1, launcher=os.environ["LAUNCHER_1_1"]) as cluster:
        cluster.run_command("cluster", "stop", "--dir", cluster.directory)
        cluster.launcher = sys.argv[1]
        cluster.start_servers()
        if IS_CONTROL:
            cluster.run_command("upgrade", "finalize", "--connect", cluster.addresses)
        first, second, start_ms, balance = cluster.start_java("RepeatBehindLock.java", cluster.addresses).communicate(timeout=90)[0].split()
        assert first == "OK" and int(start_ms) < 2500, (first, start_ms)
        return balance != "10", f"the second copy of a payment of 10 started after {start_ms} ms and got {second}; the merchant has {balance}"


run_script(check_promise)
