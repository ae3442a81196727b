# resources: cpus=1 memory_gb=2 seconds=45

"""While the survivor flushes its quarantined copy, `accept-loss` must not offer to resume the shard empty.

Each flush of the survivor takes 3 s or more. The operator lists again, as the manual says, and accepts what is listed.
--control has a fast disk.
"""

import subprocess
import time

from checks.harness.process_cluster import ProcessCluster, has_keys, write_keys
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.script import IS_CONTROL, Result, get_script_directory, log_event, run_script, wait_until


def run_scenario() -> Result:
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        library, stall_file = cluster.root / "slow_table_sync.so", cluster.root / "stall"
        source = get_script_directory() / "slow_table_sync.c"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
        cluster[3].stop()
        cluster[3].start(LD_PRELOAD=str(library), STALL_FILE=str(stall_file)).wait_until_ready()
        write_keys(cluster[1], "committed")
        time.sleep(1)
        for number in 1, 2:
            cluster[number].erase_disk()
        for number in 1, 2:
            cluster[number].start()
        wait_for_listing(cluster, "--shards 0,1")
        if not IS_CONTROL:
            stall_file.touch()
        log_event(cluster.run_checked("accept-loss", *confirm_loss(cluster, "0,1")))

        def list_empty_loss() -> list[str]:
            listing = cluster.run_command("accept-loss", "--shards", 1)[1]
            log_event(listing)
            return listing.partition("repeat the command with ")[2].split() if "--empty-shards" in listing else []

        if options := wait_until(list_empty_loss, 12, 0):
            log_event(cluster.run_command("accept-loss", *options)[1])
        stall_file.unlink(missing_ok=True)
        has_data = wait_until(lambda: has_keys(cluster[1], "committed"), 40)
        return options or not has_data, f"the offer to resume empty: {options}; the keys remain: {has_data}"


run_script(run_scenario)
