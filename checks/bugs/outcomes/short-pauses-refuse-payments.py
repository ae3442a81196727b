# resources: cpus=3 memory_gb=0.5 seconds=25

"""Short pauses of a server must not make it refuse new payments as too old.

The server is paused for 0.45 s, and then runs for 0.8 s, repeatedly. Each payment is new, and has a record TTL of 10 s.
--control lets the server run for 1.3 s between the pauses.
"""
import collections, signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, get_outcome
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        connection = Connection(cluster.ports[0])
        connection.call_until_success("TXN.EXEC", "first", "EX", 10, "ADD", "merchant", 1)
        outcomes, last_error = collections.Counter(), None
        for pause_index in range(16):
            cluster.send_signal(0, signal.SIGSTOP)
            time.sleep(0.45)
            cluster.send_signal(0, signal.SIGCONT)
            end = time.monotonic() + (1.3 if IS_CONTROL else 0.8)
            while time.monotonic() < end:
                reply = connection.call("TXN.EXEC", f"payment:{outcomes.total()}", "EX", 10, "ADD", "merchant", 1)
                outcomes[get_outcome(reply)] += 1
                last_error = reply if isinstance(reply, RespError) else last_error
                time.sleep(0.02)
        return last_error is not None, f"{dict(outcomes)}; last error: {last_error}"


run_script(check_promise)
