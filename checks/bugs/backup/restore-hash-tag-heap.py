# resources: cpus=1 memory_gb=2 seconds=105

"""Restore must load an intact backup. docs/backup.md: "Changes beyond 64 MiB are sorted" in --temp-dir.

One merchant writes 300 MB of receipts under its hash tag during a continuous backup. The control omits the hash tag.
restore has a heap of 256 MiB, which is the default in a container of 1 GiB.
"""
import time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

BATCH_COUNT, BATCH_KEY_COUNT = 1500, 100


def check_promise():
    prefix = "merchant:3:receipt:" if IS_CONTROL else "{merchant:3}:receipt:"
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        directory, client = Path(source.root, "backup"), Connection(source.ports[0])
        backup = source.start_continuous_backup(directory, java_options="-Xmx256m")
        for batch in range(BATCH_COUNT):
            client.call_until_success(
                "MSET", *(part for index in range(BATCH_KEY_COUNT) for part in (f"{prefix}{batch}:{index}", "r" * 2000)))
        time.sleep(3)
        backup.terminate()
        backup.wait(30)
        print(source.run_command("verify-backup", directory)[1])
        exit_code, output = target.run_command("restore", "--connect", target.addresses, "--temp-dir", target.root, directory,
                                               java_options="-Xmx256m", check=False)
        return exit_code != 0, f"restore exited with {exit_code}: {output.splitlines()[-1]}"


run_script(check_promise)
