# resources: cpus=1 memory_gb=0.5 seconds=25

"""Zeros over the last frames of the log are not detected after a reboot, and a lone server serves without their commits.

Deleting the sync counter emulates the reboot. --control leaves the segment intact.
"""
import os

from checks.harness.process_cluster import ManualCluster
from checks.harness.script import IS_CONTROL, SetupError, run_script, wait_until

KEY_COUNT, FIRST_ZEROED_INDEX = 20, 10


def main():
    with ManualCluster(1) as cluster:
        server = cluster[1]
        cluster.initialize("--shards", 1)
        connection = server.connect()
        values = [os.urandom(64) for _ in range(KEY_COUNT)]
        for index, value in enumerate(values):
            connection.call_until_deadline("SET", f"document:{index}", value)
        server.stop()
        for counter in server.counter_directory.iterdir():
            counter.unlink()
        segment = max((server.data_directory / "state" / "log").glob("*.log"))
        content = segment.read_bytes()
        offset = content.find(values[FIRST_ZEROED_INDEX])
        if offset < 0:
            raise SetupError(f"{segment.name} does not contain value {FIRST_ZEROED_INDEX}")
        if not IS_CONTROL:
            segment.write_bytes(content[:offset].ljust(len(content), b"\0"))
        server.start()
        if not wait_until(server.is_ready, 20):
            return IS_CONTROL, "the server does not serve"
        connection = server.connect()
        missing_count = sum(connection.call_until_deadline("GET", f"document:{index}") is None for index in range(KEY_COUNT))
        return missing_count > 0, f"the server is ready, and {missing_count} of {KEY_COUNT} acknowledged keys are missing"


run_script(main)
