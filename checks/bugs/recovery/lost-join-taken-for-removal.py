# resources: cpus=1 memory_gb=2.5 seconds=45 tmpfs

"""A server whose join no running server knew of must be added again when it returns.

It is down while the placement group accepts two losses. --control accepts one.
"""

import time

from checks.harness.process_cluster import ProcessCluster
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.script import IS_CONTROL, Result, run_script, wait_until


def run_scenario() -> Result:
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster[3].stop()
        joined = cluster.join_server("a")
        for server in cluster.list_servers():
            server.stop()
        for _ in range(1 if IS_CONTROL else 2):
            for number in 1, 2:
                cluster[number].erase_disk()
            for number in 1, 2, 3:
                if not cluster[number].is_running():
                    cluster[number].start()
            wait_for_listing(cluster, "--shards 0,1")
            cluster.run_checked("accept-loss", *confirm_loss(cluster, "0,1"))
            cluster.wait_until_healthy()
            time.sleep(3)

        joined.start()
        is_added = wait_until(lambda: len(cluster.get_status(cluster[1].address)["servers"]) == 4, 20, 1)
        return not is_added, f"server 4 is a member: {is_added}; /ready returns {joined.fetch_page('/ready')}"


run_script(run_scenario)
