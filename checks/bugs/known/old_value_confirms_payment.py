# resources: cpus=3 memory_gb=4 seconds=30

"""A plain value that eea03ff stored never confirms a payment.

Usage: OLD_LAUNCHER=LAUNCHER_OF_EEA03FF SCRIPT LAUNCHER BASE_PORT [--control]. The control stores the value after the upgrade.
"""
import os, sys

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import run_script


def check():
    with LocalCluster("--servers", 3, launcher=os.environ["OLD_LAUNCHER"], heap_mb=512, uses_optimizing_jit=True) as cluster:
        assert Connection(cluster.ports[0]).call("SET", "order:1", "Settled") == "OK"
        cluster.run_command("cluster", "stop", "--dir", cluster.directory)
        cluster.launcher = sys.argv[1]
        cluster.start_servers()
        connection = Connection(cluster.ports[0])
        if "--control" in sys.argv:
            assert connection.call("SET", "order:1", "Settled") == "OK"
        reply = connection.call("TXN.BEGIN", "IDEMPOTENCY", "order:1")

    return get_outcome(reply) == "DUPLICATE", f"a payment that never ran got {reply}"


run_script(check)
