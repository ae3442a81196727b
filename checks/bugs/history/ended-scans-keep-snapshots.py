# resources: cpus=1 memory_gb=2 seconds=45 tmpfs

"""The only open scan of a cluster survives the loss of one server.

Before it, 16 scans reach the 30 s idle timeout after their first page, and the application closes each of them.
With --control those scans are closed before the idle timeout.
"""
import signal

from checks.harness.java import start_java
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--shards", 6) as cluster:
        client = start_java("EndedScans.java", cluster.addresses, IS_CONTROL)
        try:
            assert client.stdout.readline().strip() == "paused"
            cluster.send_signal(1, signal.SIGKILL)
            result = client.communicate("\n", timeout=90)[0].strip()
        finally:
            client.kill()
        assert result, "the client printed no result"
        return result != "OK 5000", f"the scan ended with: {result}"


run_script(check)
