# resources: cpus=2 memory_gb=2.5 seconds=60

"""A backup fails only when its user's key patterns change, and continues through a server's failure.

One of three servers of OLD_LAUNCHER is upgraded. A user whose patterns never change then runs `backup`.
With --control the server restarts on OLD_LAUNCHER.
"""

import os

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, Result, get_launcher, log_event, run_script

OLD_LAUNCHER = os.environ["OLD_LAUNCHER"]


def check_promise() -> Result:
    with LocalCluster("--shards", 6, launcher=OLD_LAUNCHER, uses_tls=True) as cluster:
        users = cluster.certificate_directory + "/users/"
        user_options = ("--name", "nightly", "--role", "read-only", "--keys", "customer:*")
        cluster.run_command("certs", "add-user", "--dir", cluster.certificate_directory, *user_options)
        Connection(cluster.ports[0], 60, cluster.create_tls_context("writer")).call_until_success(
            "SET", "customer:7", 5
        )
        cluster.stop_server(0)
        cluster.launcher = OLD_LAUNCHER if IS_CONTROL else get_launcher()
        cluster.start_server(0)
        cluster.launcher = get_launcher()
        admin_options = ("--connect", cluster.addresses, "--tls-dir", users + "admin")
        cluster.run_command("transfer-leader", *admin_options, "--shards", 1, "--server", 1, check=False)
        failures = []
        for index in range(3):
            options = ("--connect", cluster.addresses, "--tls-dir", users + "nightly")
            exit_code, output = cluster.run_command("backup", *options, f"{cluster.root}/{index}.backup", check=False)
            log_event(exit_code, output)
            failures += [output.splitlines()[-1]] if exit_code else []
        return failures, f"{len(failures)} of 3 backups failed: {failures[:1]}"


run_script(check_promise)
