# resources: cpus=1 memory_gb=2 seconds=35 tmpfs

"""Slot ranges that one transaction scans in parallel must survive the restart of one server."""
import signal, time

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--shards", 6) as cluster:
        range_count = 1 if IS_CONTROL else 4
        with JavaProgram("ParallelScan.java", cluster.addresses, range_count) as program:
            coordinator_id = int(program.read_until("PAUSED"))
            index = next(index for index, server in enumerate(cluster.servers) if server["id"] != coordinator_id)
            cluster.send_signal(index, signal.SIGTERM)
            deadline = time.monotonic() + 20
            while cluster.is_running(index) and time.monotonic() < deadline:
                time.sleep(0.1)
            cluster.start_server(index)
            time.sleep(4)
            program.send_line()
            result = program.read_until("RESULT")
        return not result.startswith("complete"), f"{range_count} ranges: {result}"


run_script(check)
