"""An old image of the first server's volume must not revive its one-voter membership if that server is the only seed.

Renaming the directory emulates the image, because its files keep their change times. --control leaves the other servers running.
"""
from common import *


def run_scenario():
    with Cluster("a", 1, "--no-balancing") as cluster:
        first, image = cluster[1], cluster.root / "image"
        write_keys(first, "old")
        first.stop(signal.SIGTERM)
        first.data_directory.rename(image)
        shutil.copytree(image, first.data_directory)
        first.start().wait_until_ready()
        others = [cluster.join_server(zone) for zone in "bc"]
        require_setup(wait_until(lambda: all(len(shard["replicas"]) == 3 for shard in cluster.get_status()["shards"]), 60),
                      "the groups did not get three voters")
        write_keys(first, "current")
        for server in () if IS_CONTROL else others:
            server.stop()
        first.erase_disk()
        first.delete_sync_counter()
        image.rename(first.data_directory)
        value = wait_for_reply(first.start(), 30, "GET", KEYS[0])
        return value == "old", f"server 1 read {value!r}"


run_case(run_scenario)
