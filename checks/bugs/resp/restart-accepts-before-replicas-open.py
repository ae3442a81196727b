# resources: cpus=1 memory_gb=1 seconds=15 tmpfs

"""A restarting server accepts no RESP connection before it has opened its replicas, since no timeout fires meanwhile.

--control connects once the server is ready.
"""

from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import IS_CONTROL, Result, run_script


def check_promise() -> Result:
    with ProcessCluster("a", 12) as cluster:
        server = cluster[1]
        server.stop()
        server.start()
        if IS_CONTROL:
            server.wait_until_ready()
        server.connect_when_listening()
        has_node = "probekv_replication_replicas" in server.fetch_page("/metrics", 30)[1]
        return not has_node, f"the server had started its node at the first connection: {has_node}"


run_script(check_promise)
