# resources: cpus=1 memory_gb=1 seconds=10 tmpfs

"""Before `upgrade finalize`, an execute that reuses a key with another request digest does not succeed.

LAUNCHER_1_1 (release 1.1.0) creates the cluster, which restarts with LAUNCHER. --control finalizes first.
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
        digest_outcome = cluster.start_java("ExecuteDigest.java", cluster.addresses, "execute").communicate(timeout=90)[0].split()[0]
        return digest_outcome == "OK", f"a payment with another digest got {digest_outcome}"


run_script(check_promise)
