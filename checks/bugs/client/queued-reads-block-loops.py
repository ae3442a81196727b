# resources: cpus=3 memory_gb=2.5 seconds=25

"""Transactions whose parallel reads wait for a lock must not stop the servers for other clients.

--control reads the same keys with one getAll.
"""
from collections import Counter
import os, re, threading, time
from pathlib import Path

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

TRANSACTION_COUNT = int(os.environ.get("TRANSACTION_COUNT", 600))
KEY_COUNT = int(os.environ.get("KEY_COUNT", 250))
KEY_PREFIX = os.environ.get("KEY_PREFIX", "{merchant:7}:item:")
MAX_COMMAND_SECONDS = 2


def read_usage(cluster):
    """Returns the servers' written megabytes and CPU seconds."""
    paths = [Path(f"/proc/{server['pid']}") for server in cluster.servers]
    return (sum(int(re.search(r"wchar: (\d+)", (path / "io").read_text())[1]) for path in paths) / 1e6,
            sum(sum(map(int, (path / "stat").read_text().split()[13:15])) for path in paths) / 100)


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
        with JavaProgram("QueuedReads.java", cluster.addresses, mode, TRANSACTION_COUNT, KEY_COUNT, KEY_PREFIX, heap_mb=1024) as program:
            threads = [threading.Thread(target=write_free_keys, args=(port,), daemon=True) for port in cluster.ports]
            for thread in threads:
                thread.start()
            program.read_until("WARM")
            time.sleep(1)
            samples.clear()
            program.send_line()
            start_usage = read_usage(cluster)
            time.sleep(5.5)
            usage = [round(end - start, 1) for start, end in zip(start_usage, read_usage(cluster))]
            stop_event.set()  # The grants after the holder's release are a separate cost.
            print(f"during the wait the servers wrote {usage[0]} MB and used {usage[1]} CPU seconds")
            holder_outcome = program.read_until("HOLDER")
            result = program.read_until("RESULT")
            print("the readers got " + result)
        stop_event.set()
        for thread in threads:
            thread.join()
        longest_seconds = max(samples)[0]
        print(f"running servers: {[cluster.is_running(index) for index in range(3)]}")
        for index in range(3):
            for line in [line for line in cluster.read_log(index).splitlines() if re.search("WARN|ERROR|Exception", line)][:4]:
                print(f"  server {index + 1}: {line[:200]}")
        return longest_seconds > MAX_COMMAND_SECONDS or holder_outcome != "OK" or "no reply" in result, (
            f"{mode}: the holder's commit got {holder_outcome[:50]}; a server stopped replying: {'no reply' in result}; "
            f"the longest SET of a free key took {longest_seconds:.1f} s, expected at most {MAX_COMMAND_SECONDS} s; "
            f"outcomes {dict(Counter(outcome for _, outcome in samples))}")


run_script(check)
