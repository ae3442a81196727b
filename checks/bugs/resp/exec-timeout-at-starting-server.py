# resources: cpus=3 memory_gb=1.5 seconds=25

"""A TXN.EXEC that reaches a server that restarts on one CPU gets its reply long after its TIMEOUT plus 250 ms.

--control: the commands are sent once the restarted server has committed one.
"""
import os, signal, threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

SHARD_COUNT = 192
TIMEOUT_MS = 50
LIMIT_MS = TIMEOUT_MS + 250
MARGIN_MS = 200
SAMPLE_COUNT = 100


def connect_when_listening(port):
    for _ in range(6000):
        try:
            return Connection(port)
        except ConnectionRefusedError:
            time.sleep(0.01)
    raise TimeoutError(f"port {port} did not accept a connection within 60 s")


def start_on_one_cpu(cluster):
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    cluster.start_server(0)


def check_deadline():
    with LocalCluster("--shards", SHARD_COUNT, heap_mb=512) as cluster:
        loader = Connection(cluster.ports[1])
        for batch in range(100):
            loader.call("MSET", *(word for index in range(2000) for word in (f"account:{batch}:{index}", 100)))
        cluster.send_signal(0, signal.SIGKILL)
        time.sleep(2)
        starter = threading.Thread(target=start_on_one_cpu, args=(cluster,))
        starter.start()
        connection = connect_when_listening(cluster.ports[0])
        connection.call("PING")
        samples, commit_count, deadline = [], 0, time.monotonic() + 60
        while commit_count < SAMPLE_COUNT and time.monotonic() < deadline:
            start = time.monotonic()
            reply = connection.call("TXN.EXEC", f"payment:{start}", "TIMEOUT", TIMEOUT_MS, "ADD", "balance", 1)
            if commit_count or not IS_CONTROL:
                samples.append(((time.monotonic() - start) * 1000, reply))
            commit_count += reply == "OK"
        starter.join()
        elapsed_ms, reply = max(samples)
        return elapsed_ms > LIMIT_MS + MARGIN_MS, f"the slowest TXN.EXEC took {elapsed_ms:.0f} ms of at most {LIMIT_MS}, and got {reply[-150:]}"


run_script(check_deadline)
