# resources: cpus=1 memory_gb=1.5 seconds=65 tmpfs

"""A cluster of two servers from LAUNCHER_1_1 opens whole, refuses a third server, and moves by backup and restore.

--control skips the power loss and the lost disk.
"""

from checks.harness.process_cluster import has_keys, write_keys
from checks.harness.recovery_scenarios import create_old_cluster, migrate_keys
from checks.harness.script import IS_CONTROL, get_launcher, run_script, wait_until


def run_scenario():
    with create_old_cluster("ab") as cluster:
        write_keys(cluster[1], "committed")
        cluster.launcher = get_launcher()
        for server in cluster.list_servers():
            server.stop()
            if not IS_CONTROL:
                server.delete_sync_counter()
        for server in cluster.list_servers():
            server.start()
        if not wait_until(lambda: has_keys(cluster[2], "committed"), 60):
            return True, f"the upgraded cluster lacks the keys: {cluster.list_unhealthy_shards()}"
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            cluster[1].erase_disk()
            cluster[1].start().wait_until_ready()
        joiner = cluster.create_server("c").start()
        wait_until(lambda: not joiner.is_running() or joiner.is_ready(), 60)
        if "a cluster of two servers cannot grow" not in joiner.read_log():
            return True, "the third server was not refused"
        is_migrated = migrate_keys(cluster, "committed")
        return not is_migrated, f"the third server was refused; the new cluster has the keys: {is_migrated}"


run_script(run_scenario)
