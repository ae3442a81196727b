# resources: cpus=1 memory_gb=0.5 seconds=30

"""A last log segment whose blocks read as zeros is not noticed after a reboot, and a lone server serves without its commits.

--control leaves the segment intact.
"""
import os

from checks.harness.process_cluster import ManualCluster
from checks.harness.script import IS_CONTROL, MIB, SetupError, run_script, wait_until

KEY_COUNT = 24


def main():
    with ManualCluster(1) as cluster:
        server = cluster[1]
        cluster.initialize("--shards", 1)
        connection = server.connect()
        keys = [f"document:{index}" for index in range(KEY_COUNT)]
        for key in keys:
            connection.call_until_deadline("SET", key, os.urandom(MIB))
        server.stop()
        for counter in server.counter_directory.iterdir():
            counter.unlink()
        segments = sorted((server.data_directory / "state" / "log").glob("*.log"))
        if len(segments) < 2:
            raise SetupError(f"the log has only {len(segments)} segments")
        if not IS_CONTROL:
            segments[-1].write_bytes(bytes(segments[-1].stat().st_size))
        server.start()
        if not wait_until(server.is_ready, 20):
            return IS_CONTROL, "the server does not serve"
        connection = server.connect()
        missing_count = sum(connection.call_until_deadline("GET", key) is None for key in keys)
        return missing_count > 0, (f"the server is ready, and {missing_count} of {KEY_COUNT} acknowledged keys are missing; "
                                   f"quarantined: {[path.name for path in server.data_directory.glob('damaged-*')]}")


run_script(main)
