# resources: cpus=3 memory_gb=4 seconds=30

"""A first server that has run alone on an old image of its machine must not make the other servers delete their data.

--control starts the others before it serves.
"""
import shutil

from checks.harness.process_cluster import KEYS, ProcessCluster, has_keys, wait_for_reply
from checks.harness.recovery_scenarios import restore_volume_from_before_growth
from checks.harness.script import IS_CONTROL, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("a", 1, "--no-balancing") as cluster:
        first = cluster[1]
        restore_volume_from_before_growth(cluster)
        shutil.rmtree(first.state_directory, ignore_errors=True)
        if not IS_CONTROL:
            for number in 2, 3:
                cluster[number].stop()
            require_setup(wait_for_reply(first.start(), 60, "GET", KEYS[0]) == "old", "server 1 did not serve")
            for index in range(50):
                wait_for_reply(first, 10, "SET", "diverged", index)
            for number in 2, 3:
                cluster[number].start()
            wait_until(lambda: not first.is_running(), 30)
        if not first.is_running():
            first.start()
        has_current_keys = wait_until(lambda: all(has_keys(server, "current") for server in cluster.servers.values()), 40)
        is_quarantined = (first.data_directory / "damaged-1").exists()
        return not has_current_keys or is_quarantined == IS_CONTROL, (
            f"all servers have the current keys: {has_current_keys}; server 1 has quarantined its state: {is_quarantined}")


run_script(run_scenario)
