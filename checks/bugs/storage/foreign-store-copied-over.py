# resources: cpus=3 memory_gb=4 seconds=30

"""A server serves another cluster's data if that cluster's store, written by OLD_LAUNCHER, is copied over its own.

--control leaves the store in place.
"""
import os, shutil, signal, time

from checks.harness.process_cluster import ManualCluster
from checks.harness.script import IS_CONTROL, run_script, wait_until


def main():
    with ManualCluster(3) as cluster, ManualCluster(3, port_offset=100) as foreign_cluster:
        foreign_cluster.launcher = os.environ["OLD_LAUNCHER"]
        for current, balance in (foreign_cluster, 999), (cluster, 100):
            current.initialize("--shards", 3)
            connection = current[1].connect()
            keys = [f"account:{index}" for index in range(30)]
            for key in keys:
                connection.call_until_deadline("SET", key, balance)
            if current is foreign_cluster:
                connection.call_until_deadline("MSET", *(part for index in range(900) for part in (f"other:{index}", 1)))
            else:
                for index in range(300):
                    connection.call_until_deadline("SET", f"counter:{index % 30}", index)
            time.sleep(2)
            current[3].stop(signal.SIGTERM)
        for server in foreign_cluster.list_servers():
            server.stop()

        server = cluster[3]
        if not IS_CONTROL:
            shutil.copytree(foreign_cluster[3].data_directory / "state" / "store", server.data_directory / "state" / "store",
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
