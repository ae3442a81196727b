"""A server serves another cluster's data if that cluster's store, written by OLD_LAUNCHER, is copied over its own.

--control leaves the store in place.
"""
from common import *


def main():
    with Cluster(3) as cluster, Cluster(3, port_offset=100) as foreign_cluster:
        foreign_cluster.launcher = os.environ["OLD_LAUNCHER"]
        for current, balance in (foreign_cluster, 999), (cluster, 100):
            current.initialize("--shards", 3)
            connection = current.servers[0].connect()
            keys = [f"account:{index}" for index in range(30)]
            for key in keys:
                connection.call_until_success("SET", key, balance)
            if current is foreign_cluster:
                connection.call_until_success("MSET", *(part for index in range(900) for part in (f"other:{index}", 1)))
            else:
                for index in range(300):
                    connection.call_until_success("SET", f"counter:{index % 30}", index)
            time.sleep(2)
            current.servers[2].stop(signal.SIGTERM)
        for server in foreign_cluster.servers:
            server.stop()

        server = cluster.servers[2]
        if not IS_CONTROL:
            shutil.copytree(foreign_cluster.servers[2].data_path / "state" / "store", server.data_path / "state" / "store",
                            dirs_exist_ok=True)
        server.start()
        if wait_until(server.is_ready, 25):
            # Graceful restarts of the other servers transfer leaderships to server 3.
            for other in cluster.servers[:2]:
                other.stop(signal.SIGTERM)
                other.start()
                wait_until(other.is_ready, 30)
            connection = cluster.servers[0].connect()

        def list_wrong_values():
            return [value for value in connection.call_until_success("MGET", *keys) if value != b"100"]

        if wait_until(list_wrong_values, 10, 1):
            return True, f"MGET of 30 keys that were set to 100 returns {list_wrong_values()}"
        return False, f"every value is 100; server 3 runs: {server.is_running()}; quarantined: {any(server.data_path.glob('damaged-*'))}"


run_main(main)
