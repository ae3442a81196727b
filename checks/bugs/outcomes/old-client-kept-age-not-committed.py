# resources: cpus=1 memory_gb=1 seconds=15

"""A repeated execute of the previous release's client gets its stored outcome, also with an earlier failure's age.

The client of LAUNCHER_1_1 (release 1.1.0) repeats a committed payment, whose record has 2 minutes left, with
withAge(e.getAge()). Its account is locked. The control omits withAge.
"""

import os

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        cluster.launcher = os.environ["LAUNCHER_1_1"]
        program = cluster.start_java("RepeatWithAge.java", cluster.addresses, not IS_CONTROL)
        _, _, repeat, balance = program.communicate(timeout=90)[0].split()
        outcome = Connection(cluster.ports[0]).call_until_success("TXN.OUTCOME", "{m}:payment")
        assert outcome == "COMMITTED", outcome
        return repeat not in (
            "OK",
            "OUTCOME_UNKNOWN",
        ), f"the record is {outcome} and the merchant has {balance}; the repeat got {repeat}"


run_script(check_promise)
