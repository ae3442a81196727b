# resources: cpus=1 memory_gb=1.5 seconds=60 tmpfs

"""Three servers whose groups LAUNCHER_1_1 left with one voter keep their data, and `status` leads to a new cluster.

`status --check-shards` must fail, because the shards have too few replicas. --control skips the first server's reboot.
"""

import signal

from checks.harness.process_cluster import has_keys, write_keys
from checks.harness.recovery_scenarios import create_old_cluster, join_without_replicas, migrate_keys
from checks.harness.script import IS_CONTROL, get_launcher, run_script, wait_until


def run_scenario():
    with create_old_cluster("a") as cluster:
        first = cluster[1]
        write_keys(first, "committed")
        for zone in "bc":
            join_without_replicas(cluster, zone)
        first.stop(signal.SIGTERM)
        cluster.launcher = get_launcher()
        if not IS_CONTROL:
            first.delete_sync_counter()
        for server in cluster.list_servers():
            server.start()
        if not IS_CONTROL:
            if not wait_until(lambda: "run 'probekv trust-disk'" in cluster.run_command("status")[1], 30, 1):
                return True, "the rebooted sole voter did not wait for trust-disk"
            cluster.run_checked("trust-disk", "--server", 1)
        if not wait_until(lambda: all(has_keys(server, "committed") for server in cluster.list_servers()), 60):
            return True, f"the upgraded cluster lacks the keys: {cluster.list_unhealthy_shards()}"
        exit_code, output = cluster.run_command("status", "--check-shards")
        if exit_code == 0 or "has 1 of 3 replicas" not in output or "probekv backup" not in output:
            return True, f"status --check-shards exited with {exit_code}: {output}"
        is_migrated = migrate_keys(cluster, "committed")
        return not is_migrated, f"status named the remedy; the new cluster has the keys: {is_migrated}"


run_script(run_scenario)
