# resources: cpus=1 memory_gb=1 seconds=10 tmpfs

"""A key that is reused with another request digest gets IDEMPOTENCY_MISMATCH. The control uses runIdempotent."""
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        program = cluster.start_java("ExecuteDigest.java", cluster.addresses, "runIdempotent" if IS_CONTROL else "execute")
        outcome, balance = program.communicate(timeout=90)[0].split()
        return outcome == "OK", f"the second payment of 500, with another digest, got {outcome}; the merchant has {balance}"


run_script(check_promise)
