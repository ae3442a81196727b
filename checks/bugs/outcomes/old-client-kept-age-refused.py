# resources: cpus=1 memory_gb=1 seconds=20

"""A new execute call of the previous release's client commits on free keys, also with an earlier failure's age.

The client of LAUNCHER_1_1 (release 1.1.0) repeats a payment once a second with withAge(e.getAge()) and a record TTL of
10 s. Its account is locked until 5 s after the first failure. --control uses the client of LAUNCHER.
"""

import os
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        if not IS_CONTROL:
            cluster.launcher = os.environ["LAUNCHER_1_1"]
        holder = Connection(cluster.ports[0])
        token = holder.call_until_success("TXN.BEGIN", "GETFORUPDATE", "customer")[0]
        program = cluster.start_java("KeptAge.java", cluster.addresses)
        outcomes = [program.stdout.readline().strip()]
        time.sleep(5)
        assert holder.call("TXN.ROLLBACK", token) == "OK"
        outcomes += program.stdout.read().split()
        assert len(outcomes) > 1, outcomes
        return outcomes[
            -1
        ] != "OK", f"the calls got {', '.join(outcomes)}; the merchant has {holder.call('GET', 'merchant')}"


run_script(check_promise)
