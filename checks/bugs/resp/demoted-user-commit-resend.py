# resources: cpus=1 memory_gb=1 seconds=10 tmpfs

"""A resent TXN.COMMIT must not get an error that means "not committed" if the first one committed.

`writer` commits, is demoted to read-only, which closes its connection, and resends the commit on a new connection, as a stock
client does after a lost reply. With --control the role stays.
"""
import time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--servers", 1, heap_mb=512, uses_tls=True) as cluster:
        def connect_writer():
            return Connection(cluster.ports[0], 20, cluster.create_tls_context("writer"))

        first = connect_writer()
        commit = ["TXN.COMMIT", first.call("TXN.BEGIN")[0], "ADD", "balance", 10]
        assert first.call(*commit) == "OK"
        if not IS_CONTROL:
            path = Path(cluster.certificate_directory, "server/users.txt")
            path.write_text(path.read_text().replace("writer read-write", "writer read-only"))
        time.sleep(3)
        reply, balance = connect_writer().call_pipeline([commit, ["GET", "balance"]])
        return get_outcome(reply) not in ("OK", "OUTCOME_UNKNOWN"), f"the resend got {reply}; the balance is {balance}"


run_script(check)
