# resources: cpus=1 memory_gb=1 seconds=15 tmpfs

"""Copies of an execute that start within half of the record's TTL apply at most once, also from the previous release's client.

The client of LAUNCHER_1_1 (release 1.1.0) makes a payment with a record TTL of 6 s, and repeats it at once while its account
is locked for 7.5 s. --control uses the client of LAUNCHER.
"""
import os

from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        if not IS_CONTROL:
            cluster.launcher = os.environ["LAUNCHER_1_1"]
        first, second, start_ms, balance = cluster.start_java("RepeatBehindLock.java", cluster.addresses).communicate(timeout=90)[0].split()
        assert first == "OK" and int(start_ms) < 2500, (first, start_ms)
        return balance != "10", f"the second copy of a payment of 10 started after {start_ms} ms and got {second}; the merchant has {balance}"


run_script(check_promise)
