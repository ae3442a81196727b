# resources: cpus=1 memory_gb=1.5 seconds=20

"""A record lives until its EXAT, whatever the wall clocks show and whichever other request uses its key.

A payment commits with an expiry in an hour. Another request with its key and an expiry in 3 s reaches a server whose
wall clock is two hours behind, and is refused. Then the payment is resent. The control leaves the clock correct.
"""

import time

from checks.harness.process_cluster import ProcessCluster
from checks.harness.resp import create_expiry, get_outcome
from checks.harness.script import IS_CONTROL, require_setup, run_script
from checks.harness.wall_clock import create_clock_environment


def check_promise():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        offset_file = cluster.root / "clock-offset"
        offset_file.write_text("+0" if IS_CONTROL else "-7200")
        cluster[2].stop()
        cluster[2].start(**create_clock_environment(offset_file)).wait_until_ready()
        cluster.choose_leader(1, 1)
        connection = cluster[1].connect()
        payment = ("TXN.EXEC", "payment", *create_expiry(3600), "ADD", "paid", 1)
        connection.call_until_success(*payment)
        reply = cluster[2].connect().call("TXN.EXEC", "payment", *create_expiry(3), "ADD", "other", 1)
        require_setup(get_outcome(reply) == "IDEMPOTENCY_MISMATCH", f"the other request got {reply}")
        ttl_ms = connection.call("PTTL", "payment")
        time.sleep(5)
        connection.call_until_success(*payment)
        applied_count = connection.call("GET", "paid")
        return applied_count != "1", f"the record's TTL was {ttl_ms} ms, and the payment applied {applied_count} times"


run_script(check_promise)
