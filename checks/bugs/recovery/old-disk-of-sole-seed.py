# resources: cpus=3 memory_gb=4 seconds=30

"""An old disk of the first server must not revive its one-voter membership if that server is the cluster's only seed.

--control lists all three servers in --seeds.
"""
import shutil, signal, time

from checks.harness.process_cluster import KEYS, ProcessCluster, try_command, wait_for_reply, write_keys
from checks.harness.script import IS_CONTROL, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("a", 1, "--no-balancing") as cluster:
        write_keys(cluster[1], "old")
        cluster[1].stop(signal.SIGTERM)
        shutil.copytree(cluster[1].data_directory, cluster.root / "copy")
        cluster[1].start().wait_until_ready()
        for zone in "bc":
            cluster.create_server(zone).start().wait_until_ready()
        require_setup(wait_until(lambda: all(len(shard["replicas"]) == 3 for shard in cluster.get_status()["shards"]), 60),
                      "the groups did not get three voters")
        write_keys(cluster[1], "current")
        seeds = cluster.format_addresses() if IS_CONTROL else cluster[1].address
        for server in cluster.servers.values():
            server.stop()
            server.delete_sync_counter()
        cluster[1].erase_disk()
        shutil.copytree(cluster.root / "copy", cluster[1].data_directory)
        cluster[1].start(seeds)
        require_setup(wait_until(lambda: cluster[1].fetch_page("/ready")[0], 30), "server 1 did not start")
        early_value = wait_for_reply(cluster[1], 10, "GET", KEYS[0])
        is_acknowledged = try_command(cluster[1], "SET", "new-key", "value") == "OK"
        for number in (2, 3):
            cluster[number].start(seeds)
        require_setup(wait_until(lambda: cluster[3].fetch_page("/ready")[0], 30), "server 3 did not start")
        time.sleep(10)
        values = wait_for_reply(cluster[2], 20, "MGET", KEYS[0], "new-key")
        return early_value == "old" or values != ["current", "value" if is_acknowledged else None], (
            f"server 1 alone read {early_value!r}; SET new-key acknowledged: {is_acknowledged}; final values: {values}")


run_script(run_scenario)
