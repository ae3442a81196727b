"""A resumed continuous backup that is stopped during its verification must not report a restorable range.

File 1 is replaced by a named pipe without a writer, which stands for a long verification. The control leaves it intact.
"""
from common import *


def check_promise():
    with Cluster("--servers", 1) as cluster:
        directory = Path(cluster.root, "backups")
        for _ in range(2):
            backup = cluster.start_continuous_backup(directory)
            backup.terminate()
            backup.wait(30)
        if not IS_CONTROL:
            os.remove(directory / "0000000001.backup")
            os.mkfifo(directory / "0000000001.backup")
        manifest = (directory / "manifest").read_bytes()
        backup = cluster.start_command("backup", "--connect", cluster.addresses, "--continuous", directory)
        wait_until(lambda: backup.poll() is not None or (directory / "manifest").read_bytes() != manifest, 60, "the resumed backup")
        backup.terminate()
        backup.wait(30)
        return ("restorable from" in backup.read_output()) != IS_CONTROL, backup.read_output()


run_script(check_promise)
