# resources: cpus=3 memory_gb=4 seconds=30

"""Like old-volume-of-sole-seed, but the whole machine is restored, so it has no record of the growth either.

--control keeps that record.
"""
import shutil

from checks.harness.process_cluster import KEYS, ProcessCluster, wait_for_reply
from checks.harness.recovery_scenarios import restore_volume_from_before_growth
from checks.harness.script import IS_CONTROL, run_script


def run_scenario():
    with ProcessCluster("a", 1, "--no-balancing") as cluster:
        restore_volume_from_before_growth(cluster)
        for number in 2, 3:
            cluster[number].stop()
        if not IS_CONTROL:
            shutil.rmtree(cluster[1].state_directory, ignore_errors=True)
        value = wait_for_reply(cluster[1].start(), 20, "GET", KEYS[0])
        return value == "old", f"server 1 read {value!r}"


run_script(run_scenario)
