# resources: cpus=1 memory_gb=2 seconds=75 tmpfs

"""A scan survives the loss of one server, although another scan with the same snapshot timestamp has ended.

With --control the scan that continues has a timestamp of its own. The check also passes if no two scans get one timestamp.
"""
import signal

from checks.harness.java import start_java
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--shards", 6) as cluster:
        client = start_java("EqualScans.java", cluster.addresses, IS_CONTROL)
        try:
            state = client.stdout.readline().strip()
            if state.endswith("distinct"):
                return False, state
            assert state.startswith("paused"), "the client failed before the fault"
            cluster.send_signal(1, signal.SIGKILL)
            result = client.communicate("\n", timeout=90)[0].strip()
        finally:
            client.kill()
        assert result, "the client printed no result"
        return result != "OK 500", f"the scan {state} and ended with: {result}"


run_script(check)
