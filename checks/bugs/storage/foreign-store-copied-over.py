# resources: cpus=1 memory_gb=1 seconds=40

"""A server serves another cluster's data if that cluster's store, written by release 1.0.0, is copied over its own.

--control leaves the store in place.
"""
import shutil, signal, time

from checks.fixtures.cluster import extract_fixture
from checks.harness.process_cluster import ManualCluster
from checks.harness.script import IS_CONTROL, run_script, wait_until


def main():
    with ManualCluster(3) as cluster:
        extract_fixture("3923dc48", cluster.root / "foreign")
        cluster.initialize("--shards", 3)
        connection = cluster[1].connect()
        keys = [f"account:{index}" for index in range(30)]
        for key in keys:
            connection.call_until_deadline("SET", key, 100)
        for index in range(300):
            connection.call_until_deadline("SET", f"counter:{index % 30}", index)
        time.sleep(2)
        cluster[3].stop(signal.SIGTERM)

        server = cluster[3]
        if not IS_CONTROL:
            shutil.copytree(cluster.root / "foreign/cluster/server-3/state/store", server.data_directory / "state" / "store",
                            dirs_exist_ok=True)
        server.start()
        if wait_until(server.is_ready, 25):
            # Graceful restarts of the other servers transfer leaderships to server 3.
            for other in cluster.list_servers()[:2]:
                other.stop(signal.SIGTERM)
                other.start()
                wait_until(other.is_ready, 30)
            connection = cluster[1].connect()

        def list_wrong_values():
            return [value for value in connection.call_until_deadline("MGET", *keys) if value != b"100"]

        if wait_until(list_wrong_values, 10, 1):
            return True, f"MGET of 30 keys that were set to 100 returns {list_wrong_values()}"
        return False, f"every value is 100; server 3 runs: {server.is_running()}; quarantined: {any(server.data_directory.glob('damaged-*'))}"


run_script(main)
