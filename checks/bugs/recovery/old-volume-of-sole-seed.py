# resources: cpus=3 memory_gb=4 seconds=30

"""An old image of the first server's volume must not revive its one-voter membership if that server is the only seed.

--control leaves the other servers running.
"""
from checks.harness.process_cluster import KEYS, ProcessCluster, wait_for_reply
from checks.harness.recovery_scenarios import restore_volume_from_before_growth
from checks.harness.script import IS_CONTROL, run_script


def run_scenario():
    with ProcessCluster("a", 1, "--no-balancing") as cluster:
        restore_volume_from_before_growth(cluster)
        for number in () if IS_CONTROL else (2, 3):
            cluster[number].stop()
        value = wait_for_reply(cluster[1].start(), 30, "GET", KEYS[0])
        return value == "old", f"server 1 read {value!r}"


run_script(run_scenario)
