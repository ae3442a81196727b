# resources: cpus=1 memory_gb=3 seconds=35 tmpfs

"""While a zone of six servers is down, another server reboots, and every shard must resume by itself.

--control restarts the process without a reboot.
"""

import time

from checks.harness.outage_scenarios import EXCLUSION_SECONDS, list_stopped_shards, write_shard_keys
from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import IS_CONTROL, require_setup, run_script


def check() -> tuple[bool, str]:
    with ProcessCluster("abcabc", 6, "--no-balancing") as cluster:
        keys_by_shard = write_shard_keys(cluster)
        cluster[3].stop()
        cluster[6].stop()
        require_setup(not list_stopped_shards(cluster[2], keys_by_shard), "the outage of zone c stopped a shard")
        time.sleep(EXCLUSION_SECONDS)
        cluster[1].stop()
        if not IS_CONTROL:
            cluster[1].delete_sync_counter()
        cluster[1].start()
        if stopped_ids := list_stopped_shards(cluster[2], keys_by_shard):
            return True, f"shards {stopped_ids} are stopped: {cluster[1].fetch_page('/ready')}"
        return False, "every shard resumed after the reboot"


run_script(check)
