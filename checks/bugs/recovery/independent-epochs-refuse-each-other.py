# resources: cpus=3 memory_gb=3 seconds=70

"""Two halves of a cluster that each accept the loss of other shards while the other is stopped must serve together.

--control leaves the first half running during the second loss.
"""

import time

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.recovery_scenarios import wait_for_listing
from checks.harness.script import IS_CONTROL, Result, log_event, require_setup, run_script, wait_until

PROMPT = "repeat the command with "


def accept_listing(cluster: ProcessCluster) -> None:
    listing = wait_for_listing(cluster, PROMPT)
    log_event(listing)
    if PROMPT in listing:
        log_event(cluster.run_checked("accept-loss", *listing.partition(PROMPT)[2].split()))


def accept_loss_of_two_disks(cluster: ProcessCluster, numbers: tuple[int, int, int]) -> None:
    for number in numbers[:2]:
        cluster[number].erase_disk()
    for number in numbers:
        if not cluster[number].is_running():
            cluster[number].start()
    # Every group of these servers must have stopped before the listing.
    time.sleep(8)
    accept_listing(cluster)
    time.sleep(6)


def run_scenario() -> Result:
    with ProcessCluster("abcabc", 2, "--no-balancing") as cluster:
        cluster.seeds = cluster.format_addresses()
        voters = sorted({tuple(sorted(shard["replicas"])) for shard in cluster.get_status()["shards"]})
        require_setup(voters == [(1, 2, 3), (4, 5, 6)], f"the groups have the voters {voters}")
        write_keys(cluster[1], "committed")
        time.sleep(2)
        for number in 4, 5, 6:
            cluster[number].stop()
        accept_loss_of_two_disks(cluster, (1, 2, 3))
        for number in () if IS_CONTROL else (1, 2, 3):
            cluster[number].stop()
        accept_loss_of_two_disks(cluster, (4, 5, 6))
        if not IS_CONTROL:
            for number in 1, 2, 3:
                cluster[number].start()
            accept_listing(cluster)
        is_readable = wait_until(lambda: all(has_keys(server, "committed") for server in cluster.list_servers()), 40)
        return not is_readable, f"all six servers return the keys of both shards: {is_readable}"


run_script(run_scenario)
