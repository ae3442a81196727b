# resources: cpus=1 memory_gb=2 seconds=30

"""A restore that succeeds has every key, even if `accept-loss` has undone ranges that it had finished.

Server 3 stops early in the restore, and has the only disk that survives. The paused command then continues.
--control restarts server 3 without a loss.
"""

import signal
from pathlib import Path

from checks.harness.java import create_environment
from checks.harness.local_cluster import CommandProcess
from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script

KEYS = [f"account:{index}" for index in range(5000)]


def check_promise():
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        backup_file = Path(cluster.root, "wallet.backup")
        wait_for_reply(cluster[1], 20, "MSET", *(part for key in KEYS for part in (key, 500)))
        cluster.run_checked("backup", backup_file)
        wait_for_reply(cluster[1], 20, "DEL", *KEYS)

        def count_keys(server_number):
            count = wait_for_reply(cluster[server_number], 20, "EXISTS", *KEYS)
            require_setup(isinstance(count, int), f"EXISTS returned {count}")
            return count

        arguments = ["--connect", cluster.format_addresses(), "--threads", "1", str(backup_file)]
        command = [cluster.launcher, "restore", *arguments]
        restore = CommandProcess(command, str(cluster.root), env=create_environment("-Xmx256m"))
        try:
            restore.pause_when(lambda: count_keys(1) > 100, "the first restored keys")
            cluster[3].stop()
            restore.pause_when(lambda: count_keys(1) > len(KEYS) // 2, "half of the keys")
            if not IS_CONTROL:
                for number in (1, 2):
                    cluster[number].stop()
                    cluster[number].erase_disk()
            cluster[3].start()
            if not IS_CONTROL:
                for number in (1, 2):
                    cluster[number].start(cluster[3].address)
                wait_for_listing(cluster, "--shards 0,1")
                cluster.run_checked("accept-loss", *confirm_loss(cluster, "0,1"))
                require_setup(count_keys(3) < len(KEYS) // 2, "the loss has undone no load")
            restore.send_signal(signal.SIGCONT)
            exit_code = restore.wait(120)
        finally:
            restore.kill()
        log_event(restore.output_path.read_text())
        if exit_code != 0:
            cluster.run_checked("restore", "--resume", backup_file)
        key_count = count_keys(3)
        summary = f"restore exited with {exit_code}; the cluster has {key_count} of {len(KEYS)} keys"
        return key_count != len(KEYS), summary


run_script(check_promise)
