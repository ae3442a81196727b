# resources: cpus=1 memory_gb=1.5 seconds=15 tmpfs

"""A file that `backup` reports as written must be complete.

A periodic job renames its output directory and starts a backup in a new one, while the previous job's backup still runs.
SIGSTOP stands in for the long duration of both. With --control the second backup has its own directory, and nothing is renamed.
"""
import signal
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

KEYS = [f"account:{index}" for index in range(20_000)]


def start_paused_backup(cluster, directory):
    directory.mkdir()
    partial_file = directory / "wallet.backup.partial"
    process = cluster.start_command("backup", "--connect", cluster.addresses, directory / "wallet.backup")
    process.pause_when(lambda: partial_file.exists() and partial_file.stat().st_size > 1000, "the first page of keys")
    return process


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        client, directory = Connection(cluster.ports[0]), Path(cluster.root, "current")
        for start in range(0, len(KEYS), 1000):
            client.call_until_success("MSET", *(part for key in KEYS[start:start + 1000] for part in (key, 500)))
        first_run = start_paused_backup(cluster, directory)
        if not IS_CONTROL:
            directory.rename(Path(cluster.root, "previous"))
        start_paused_backup(cluster, Path(cluster.root, "next") if IS_CONTROL else directory)
        first_run.send_signal(signal.SIGCONT)
        backup_code = first_run.wait(60)
        verify_code, output = cluster.run_command("verify-backup", directory / "wallet.backup", check=False)
        return (backup_code == 0 and verify_code != 0,
                f"backup exited with {backup_code} ({first_run.read_output().splitlines()[-1]}); "
                f"verify-backup exited with {verify_code} ({output})")


run_script(check_promise)
