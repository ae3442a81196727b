"""A plain value that eea03ff stored never confirms a payment.

Usage: OLD_LAUNCHER=LAUNCHER_OF_EEA03FF SCRIPT LAUNCHER BASE_PORT [--control]. The control stores the value after the upgrade.
"""
from common import *

with Cluster("--servers", 3, launcher=os.environ["OLD_LAUNCHER"], heap_mb=512) as cluster:
    assert Connection(cluster.ports[0]).call("SET", "order:1", "Settled") == "OK"
    cluster.run_cli("cluster", "stop", "--dir", cluster.directory)
    cluster.launcher = sys.argv[1]
    cluster.run_cli("cluster", "start", "--dir", cluster.directory)
    connection = Connection(cluster.ports[0])
    if "--control" in sys.argv:
        assert connection.call("SET", "order:1", "Settled") == "OK"
    reply = connection.call("TXN.BEGIN", "IDEMPOTENCY", "order:1")

print(f"a payment that never ran got {reply}")
sys.exit(int(get_outcome(reply) == "DUPLICATE"))
