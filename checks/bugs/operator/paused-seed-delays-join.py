# resources: cpus=3 memory_gb=2 seconds=25 tmpfs

"""A server with an empty disk joins through its second seed without waiting for the first to time out.

The first seed is paused. With --control it runs.
"""

import signal
import time

from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script


def run_scenario() -> Result:
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        for shard_id in 0, 1:
            cluster.choose_leader(shard_id, 2)
        first_seed = cluster[1].process
        require_setup(first_seed is not None, "server 1 does not run")
        if first_seed is not None and not IS_CONTROL:
            first_seed.send_signal(signal.SIGSTOP)
        start_seconds = time.monotonic()
        joiner = cluster.create_server("a").start(cluster.seeds).wait_until_ready()
        duration_seconds = time.monotonic() - start_seconds
        has_timed_out = "no reply for" in joiner.read_log()
        return has_timed_out, f"ready after {duration_seconds:.1f} s; a seed timed out first: {has_timed_out}"


run_script(run_scenario)
