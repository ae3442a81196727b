# resources: cpus=1 memory_gb=2 seconds=75 tmpfs

"""An image from when the first server was a sole voter must neither serve nor harm the cluster that has grown since.

LAUNCHER_1_1 grows one server to the voters 1, 3 and 4. One image is from before the growth, and one from after the join
of server 2, which stops before it learns of the later servers. Each starts on a restored machine whose only seed is
itself, while 3 and 4 are down. --control starts on the current disk instead.
"""

import shutil
import signal
import time

from checks.harness.process_cluster import KEYS, has_keys, try_command, wait_for_reply, write_keys
from checks.harness.recovery_scenarios import create_old_cluster, join_without_replicas
from checks.harness.script import IS_CONTROL, get_launcher, require_setup, run_script, wait_until


def take_image(server, name):
    """The renamed directory keeps its files' change times, as an image does."""
    server.stop(signal.SIGTERM)
    image = server.data_directory.rename(server.cluster.root / name)
    shutil.copytree(image, server.data_directory)
    server.start().wait_until_ready()
    return image


def restore_image(cluster, image):
    for server in cluster.list_servers():
        server.stop()
    cluster[1].delete_sync_counter()
    if not IS_CONTROL:
        cluster[1].erase_disk()
        image.rename(cluster[1].data_directory)
    cluster[1].start()
    require_setup(wait_until(lambda: not cluster[1].is_running() or cluster[1].read_page("/health"), 60), "no start")


def serves_alone(server):
    deadline = time.monotonic() + 12
    while server.is_running() and time.monotonic() < deadline:
        if try_command(server, "GET", KEYS[0]) == "old" or try_command(server, "SET", "diverged", 1) == "OK":
            return True
        time.sleep(0.1)
    return False


def have_current_keys(servers):
    return wait_until(lambda: all(has_keys(server, "current") for server in servers), 60)


def check_standalone_image(cluster):
    """Returns whether an operator's wrong --standalone leaves the other servers' data intact."""
    first = cluster[1]
    first.options = {"--standalone": None}
    first.start().wait_until_ready()
    for index in range(50):
        require_setup(wait_for_reply(first, 10, "SET", "diverged", index) == "OK", "the standalone server has failed")
    is_isolated = wait_until(lambda: "but this server is --standalone" in first.read_log(), 30)
    is_intact = have_current_keys(cluster.list_servers()[1:])
    first.options = {}
    first.erase_disk()
    first.start(cluster[3].address)
    return is_isolated and is_intact


def run_scenario():
    with create_old_cluster("a") as cluster:
        first = cluster[1]
        write_keys(first, "old")
        image_before_growth = take_image(first, "before")
        second = join_without_replicas(cluster, "b")
        image_during_growth = take_image(first, "during")
        voters = [cluster.join_server(zone) for zone in "bc"]
        require_setup(
            wait_until(lambda: all(sorted(row["replicas"]) == [1, 3, 4] for row in cluster.get_status()["shards"]), 90),
            "the groups did not get the voters 1, 3 and 4",
        )
        write_keys(first, "current")
        cluster.launcher = get_launcher()
        for image in image_during_growth, image_before_growth:
            restore_image(cluster, image)
            second.start()
            if serves_alone(first):
                return True, f"the image from {image.name} the growth has served"
            for server in voters:
                server.start()
            if not first.is_running():
                if "add --standalone" not in first.read_log():
                    return True, f"server 1 named no remedy: {first.describe_exit()}"
                if not check_standalone_image(cluster):
                    return True, "the standalone image has reached the other servers"
            if not have_current_keys(cluster.list_servers()) or wait_for_reply(first, 10, "GET", "diverged"):
                return True, f"after the image from {image.name} the growth: {cluster.list_unhealthy_shards()}"
            cluster.wait_until_healthy()
        return False, "neither image has served, and all servers have the current keys"


run_script(run_scenario)
