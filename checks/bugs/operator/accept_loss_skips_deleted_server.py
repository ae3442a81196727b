# resources: cpus=1 memory_gb=2 seconds=70 tmpfs

"""`accept-loss` must resume a shard whose surviving replica missed the removal of a server that the newest map lacks."""
import re
import time

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.recovery_scenarios import confirm_loss
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until


def run_scenario():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster.join_server("a")
        cluster.join_server("b")  # Server 5 has no replica, and keeps the current map.
        write_keys(cluster[2], "committed")
        time.sleep(3)
        if not IS_CONTROL:
            cluster[3].stop()
        cluster.run_checked("remove", "--server", 1, "--timeout-seconds", 60)
        cluster[3].stop()
        time.sleep(3)
        for number in (1, 2, 4):
            cluster[number].erase_disk()
        for number in (2, 3, 4):
            cluster[number].start(cluster[5].address)
        require_setup(wait_until(lambda: cluster.run_command("status")[0] == 0, 60), "no server answers")

        def try_recovery():
            match = re.search(r"--shards ([\d,]+)", cluster.run_command("accept-loss")[1])
            if match:
                log_event(cluster.run_command("accept-loss", *confirm_loss(cluster, match[1])))
            return has_keys(cluster[3], "committed")

        if wait_until(try_recovery, 75, 2):
            return False, "accept-loss resumed the shard from the surviving replica"
        log_event(cluster.run_command("accept-loss"))
        log_event(cluster.list_unhealthy_shards())
        return True, "shard 1 is unavailable after 75 s although all three of its voters run"


run_script(run_scenario)
