"""Like old-volume-of-sole-seed, but the whole machine is restored, so it has no record of the growth either.

--control keeps that record.
"""
from common import *


def run_scenario():
    with Cluster("a", 1, "--no-balancing") as cluster:
        restore_volume_from_before_growth(cluster)
        for number in 2, 3:
            cluster[number].stop()
        if not IS_CONTROL:
            shutil.rmtree(cluster[1].state_directory, ignore_errors=True)
        value = wait_for_reply(cluster[1].start(), 20, "GET", KEYS[0])
        return value == "old", f"server 1 read {value!r}"


run_case(run_scenario)
