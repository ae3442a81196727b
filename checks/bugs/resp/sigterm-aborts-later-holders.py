# resources: cpus=3 memory_gb=1.5 seconds=20

"""A graceful stop must let open transactions finish, also under steady load.

Clients of two servers run 300 ms transactions on their own keys, while the third gets SIGTERM.
--control starts no transaction during the stop.
"""
import signal, threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--shards", 6, heap_mb=768) as cluster:
        stop_event, outcomes = threading.Event(), []

        def run_transactions(index):
            connection = Connection(cluster.ports[index % 2])
            time.sleep(index * 0.005)
            while not stop_event.is_set():
                reply = connection.call("TXN.BEGIN", "GETFORUPDATE", f"account:{index}")
                time.sleep(0.3)
                outcomes.append(reply if isinstance(reply, RespError) else connection.call("TXN.COMMIT", reply[0], "SET", f"account:{index}", 1))

        time.sleep(5)
        threads = [threading.Thread(target=run_transactions, args=(index,), daemon=True) for index in range(60)]
        for thread in threads:
            thread.start()
        time.sleep(3)
        if IS_CONTROL:
            stop_event.set()
            time.sleep(0.02)
        cluster.send_signal(2, signal.SIGTERM)
        time.sleep(6)
        stop_event.set()
        for thread in threads:
            thread.join()
        failures = [outcome for outcome in outcomes if outcome != "OK"]
        return len(failures) > 2, f"{len(failures)} of {len(outcomes)} transactions failed: {failures[:1]}"


run_script(check)
