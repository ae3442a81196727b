# resources: cpus=1 memory_gb=1 seconds=30 tmpfs

"""A restore that is killed twice refuses other writers, and then resumes to exactly the backup's keys.

It runs once without and once with --prefix. --control kills no run.
"""

from functools import partial
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, Result, run_script

VALUES = {f"account:{index}": str(index) for index in range(5000)}
KILL_KEY_COUNTS = () if IS_CONTROL else (100, 2000)


def has_more_keys(client: Connection, key_count: int) -> bool:
    return bool(client.call_until_success("EXISTS", *VALUES) > key_count)


def restore_with_kills(cluster: LocalCluster, client: Connection, *options: object) -> str | None:
    """Returns a broken promise, or None."""
    arguments = ["restore", "--connect", cluster.addresses, *options]
    resume_option: list[str] = []
    for key_count in KILL_KEY_COUNTS:
        run = cluster.start_command(*arguments, "--threads", 1, *resume_option)
        run.kill_when(partial(has_more_keys, client, key_count), f"{key_count} restored keys")
        run.wait(30)
        if "a restore is incomplete" not in (reply := client.call("SET", "account:0", "overwritten")):
            return f"SET after a killed restore returned {reply}"
        resume_option = ["--resume"]
    exit_code, output = cluster.run_command(*arguments, *resume_option, check=False)
    if exit_code or f"Restored {len(VALUES):,} keys" not in output:
        return f"the last run exited with {exit_code}: {output}"
    # The scan would also return a marker that a run has left.
    differences = client.scan_keys().items() ^ VALUES.items()
    return f"the cluster and the backup differ in {sorted(differences)[:5]}" if differences else None


def check_promise() -> Result:
    with LocalCluster("--servers", 1, "--shards", 2) as cluster:
        client, backup_file = Connection(cluster.ports[0]), Path(cluster.root, "wallet.backup")
        client.call_until_success("MSET", *(part for item in VALUES.items() for part in item))
        cluster.run_command("backup", "--connect", cluster.addresses, backup_file)
        for options in (), ("--prefix", "account:"):
            client.call_until_success("DEL", *VALUES)
            if violation := restore_with_kills(cluster, client, backup_file, *options):
                return True, f"with the options {options}, {violation}"
        return False, f"both restores have exactly the {len(VALUES)} keys"


run_script(check_promise)
