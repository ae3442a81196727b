# resources: cpus=1 memory_gb=1 seconds=10 tmpfs

"""Only its owner can read a backup. FILE.partial exists, empty and with mode 0666; the control omits it."""
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        path, partial_path = Path(cluster.root, "wallet.backup"), Path(cluster.root, "wallet.backup.partial")
        Connection(cluster.ports[0]).call_until_success("SET", "balance", 100)
        earlier_reader = None
        if not IS_CONTROL:
            partial_path.touch()
            partial_path.chmod(0o666)
            earlier_reader = partial_path.open("rb")
        exit_code, _ = cluster.run_command("backup", "--connect", cluster.addresses, path, check=False)
        mode = path.stat().st_mode & 0o777 if path.exists() else 0
        exposed_bytes = len(earlier_reader.read()) if earlier_reader else 0
        return bool(mode & 0o077), (f"backup exited with {exit_code}; the file has mode {mode:o}; "
                                    f"a descriptor opened before the backup read {exposed_bytes} bytes")


run_script(check_promise)
