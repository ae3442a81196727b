# resources: cpus=3 memory_gb=1.5 seconds=25

"""A counter's plain ADD commands must not time out behind readers that each hold its lock for under half of their 1.3 s.

Six settlements repeatedly lock the counter for 450 ms. --control runs one, so there is no backlog.
"""
import collections, threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, get_outcome
from checks.harness.script import IS_CONTROL, run_script

HOLD_SECONDS = 0.45


def check():
    with LocalCluster("--shards", 2, heap_mb=768) as cluster:
        stop_event, add_outcomes, read_outcomes, add_seconds = threading.Event(), [], [], []
        assert Connection(cluster.ports[0]).call("SET", "merchant", 0) == "OK"

        def send_credits(port):
            connection = Connection(port)
            while not stop_event.wait(0.05):
                start = time.monotonic()
                add_outcomes.append(get_outcome(connection.call("ADD", "merchant", 1)))
                add_seconds.append(time.monotonic() - start)

        def run_settlements():
            connection = Connection(cluster.ports[0])
            while not stop_event.is_set():
                reply = connection.call("TXN.BEGIN", "GETFORUPDATE", "merchant")
                if not isinstance(reply, RespError):
                    stop_event.wait(HOLD_SECONDS)
                    reply = connection.call("TXN.COMMIT", reply[0], "SET", "merchant", 0)
                read_outcomes.append(get_outcome(reply))

        threads = [threading.Thread(target=send_credits, args=(port,), daemon=True) for port in cluster.ports]
        threads += [threading.Thread(target=run_settlements, daemon=True) for _ in range(1 if IS_CONTROL else 6)]
        for thread in threads:
            thread.start()
        time.sleep(20)
        stop_event.set()
        for thread in threads:
            thread.join()
        return add_outcomes.count("LOCK_TIMEOUT") > 6, (
            f"ADD: {dict(collections.Counter(add_outcomes))}, longest {max(add_seconds):.2f} s; "
            f"settlements: {dict(collections.Counter(read_outcomes))}")


run_script(check)
