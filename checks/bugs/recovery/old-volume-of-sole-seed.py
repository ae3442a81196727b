"""An old image of the first server's volume must not revive its one-voter membership if that server is the only seed.

--control leaves the other servers running.
"""
from common import *


def run_scenario():
    with Cluster("a", 1, "--no-balancing") as cluster:
        restore_volume_from_before_growth(cluster)
        for number in () if IS_CONTROL else (2, 3):
            cluster[number].stop()
        value = wait_for_reply(cluster[1].start(), 30, "GET", KEYS[0])
        return value == "old", f"server 1 read {value!r}"


run_case(run_scenario)
