# resources: cpus=3 memory_gb=2.5 seconds=25

"""One transaction within the limits must not stop the servers for other clients."""
from collections import Counter
import threading, time

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

KEY_COUNT = 90_000
KEY_PREFIX = "account:"
MAX_COMMAND_SECONDS = 2


def check():
    with LocalCluster(heap_mb=1024, uses_optimizing_jit=True) as cluster:
        samples, stop_event = [], threading.Event()

        def write_free_keys(port):
            connection = Connection(port)
            while not stop_event.wait(0.02):
                start = time.monotonic()
                outcome = get_outcome(connection.call("SET", f"free:{port}:{len(samples)}", "value"))
                samples.append((time.monotonic() - start, outcome))

        mode = "getAll" if IS_CONTROL else "get"
        with JavaProgram("PendingReads.java", cluster.addresses, mode, KEY_COUNT, KEY_PREFIX, heap_mb=1024) as program:
            program.read_until("LOCKED")
            threads = [threading.Thread(target=write_free_keys, args=(port,), daemon=True) for port in cluster.ports]
            for thread in threads:
                thread.start()
            print("the reader got " + program.read_until("RESULT"))
        stop_event.set()
        for thread in threads:
            thread.join()
        longest_seconds = max(samples)[0]
        print(f"running servers: {[cluster.is_running(index) for index in range(3)]}")
        return longest_seconds > MAX_COMMAND_SECONDS, (
            f"{mode}: the longest SET of a free key took {longest_seconds:.1f} s, expected at most {MAX_COMMAND_SECONDS} s; "
            f"outcomes {dict(Counter(outcome for _, outcome in samples))}")


run_script(check)
