# resources: cpus=1 memory_gb=1.5 seconds=40

"""A backup that fails before it has anything to resume must not keep a lease. 64 leases refuse every backup.

The cluster has its limit of 32 named snapshots, so `backup --continuous s3://` is refused. The same command runs
ATTEMPT_COUNT times (environment; default 2). With 64, a later backup is refused although a snapshot has been deleted.
With --control the object store refuses the same commands instead.
"""

import json
import os

from checks.harness.local_cluster import LocalCluster
from checks.harness.mock_s3 import MockS3
from checks.harness.script import IS_CONTROL, Result, log_event, require_setup, run_script

ATTEMPT_COUNT = int(os.environ.get("ATTEMPT_COUNT", "2"))
MAX_SNAPSHOT_COUNT = 32


def check_promise() -> Result:
    with MockS3(80) as store, LocalCluster("--servers", 1, "--shards", 2, *store.server_options) as cluster:
        connect = ("--connect", cluster.addresses)
        for index in range(MAX_SNAPSHOT_COUNT - IS_CONTROL):
            cluster.run_command("snapshot", "create", *connect, "--name", f"day-{index}")
        store.is_upload_denied = lambda _: IS_CONTROL
        for _ in range(ATTEMPT_COUNT):
            exit_code, output = cluster.run_command("backup", *connect, "--continuous", "s3://backups/a", check=False)
            require_setup(exit_code, f"the backup was not refused: {output}")
        log_event(output)
        cluster.run_command("snapshot", "delete", *connect, "--name", "day-0")
        lease_count = json.loads(cluster.run_command("feed", *connect, "--json")[1])["lease_count"]
        exit_code, output = cluster.run_command("backup", *connect, cluster.root + "/last.backup", check=False)
        return lease_count, (
            f"{lease_count} leases after {ATTEMPT_COUNT} refusals; next exit code {exit_code}: {output[-200:]}"
        )


run_script(check_promise)
