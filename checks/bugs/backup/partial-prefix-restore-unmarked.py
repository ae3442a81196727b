# resources: cpus=1 memory_gb=1.5 seconds=40

"""After `restore --allow-partial`, the target holds the incomplete restore too, so `backup` must refuse it.

The restore has a --prefix. --control omits that option.
"""
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

KEYS = [f"account:{index}" for index in range(20_000)]


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        file, directory, client = Path(source.root, "wallet.backup"), Path(source.root, "backups"), Connection(source.ports[0])
        for start in range(0, len(KEYS), 1000):
            client.call_until_success("MSET", *(part for key in KEYS[start:start + 1000] for part in (key, 500)))
        source.run_command("backup", "--connect", source.addresses, file)
        for start in range(0, len(KEYS), 1000):
            client.call_until_success("DEL", *KEYS[start:start + 1000])
        backup = source.start_continuous_backup(directory)
        first_run = source.start_command("restore", "--connect", source.addresses, "--threads", 1, file)
        first_run.kill_when(lambda: client.call_until_success("EXISTS", *KEYS[:1000]) > 0, "the first restored key")
        backup.terminate()
        backup.wait(30)
        target.run_command("restore", "--connect", target.addresses, "--allow-partial", directory,
                           *([] if IS_CONTROL else ["--prefix", "account:"]))
        exit_code, output = target.run_command("backup", "--connect", target.addresses, Path(target.root, "next.backup"), check=False)
        return exit_code == 0, f"backup exited with {exit_code}: {output.splitlines()[-1][:70]}"


run_script(check_promise)
