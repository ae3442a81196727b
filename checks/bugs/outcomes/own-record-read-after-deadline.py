# resources: cpus=1 memory_gb=1 seconds=15 tmpfs

"""Copies of a runTransaction with withIdempotent and withRecordTtl that start within half of the TTL apply at most once.

The function locks two accounts and then its record, whose TTL is 6 s. The second copy starts right after the first, and
waits 7 s for an account's lock. With --control the TTL is one day.
"""
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        program = cluster.start_java("OwnRecord.java", cluster.addresses, 86400 if IS_CONTROL else 6)
        first, second, start_ms, balance = program.communicate(timeout=90)[0].split()
        assert first == "PAID" and int(start_ms) < 2500, (first, start_ms)
        return balance != "10", f"the second copy of a payment of 10 started after {start_ms} ms and got {second}; the merchant has {balance}"


run_script(check_promise)
