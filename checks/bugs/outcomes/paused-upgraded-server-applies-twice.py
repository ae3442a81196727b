# resources: cpus=3 memory_gb=1.5 seconds=25

"""During a rolling upgrade, a TXN.EXEC in a paused server's socket does not outlive the record of its resend.

LAUNCHER_1_1 (release 1.1.0) creates the cluster, and server 1 restarts with LAUNCHER. It is paused for 9 s. The resend
goes to an old server, which keeps the record for only its EX of 5 s, or with --control one day.
"""

import os
import signal
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, create_expiry, get_outcome
from checks.harness.script import IS_CONTROL, Result, get_launcher, require_setup, run_script

PAYMENT = ["TXN.EXEC", "payment", "EX", 86400 if IS_CONTROL else 5, "ADD", "merchant", 1]


def check_promise() -> Result:
    with LocalCluster("--shards", 3, launcher=os.environ["LAUNCHER_1_1"]) as cluster:
        cluster.launcher = get_launcher()
        cluster.stop_server(0, signal.SIGTERM)
        cluster.start_server(0)
        upgraded, old = Connection(cluster.ports[0]), Connection(cluster.ports[1])
        upgraded.call_until_success("SET", "merchant", 0)
        refusal = upgraded.call("TXN.EXEC", "other", *create_expiry(60), "ADD", "merchant", 10)
        cluster.send_signal(0, signal.SIGSTOP)
        time.sleep(2)
        upgraded.send_commands(PAYMENT)
        old.call_until_success(*PAYMENT)
        time.sleep(7)
        require_setup(IS_CONTROL or old.call_until_success("GET", "payment") is None, "the record has not expired")
        cluster.send_signal(0, signal.SIGCONT)
        outcome = get_outcome(upgraded.read_reply())
        time.sleep(1)
        balance = old.call_until_success("GET", "merchant")
        has_bug = balance != "1" or "upgrade finalize" not in refusal
        return has_bug, f"the first copy got {outcome}; the merchant has {balance}; PXAT got {refusal}"


run_script(check_promise)
