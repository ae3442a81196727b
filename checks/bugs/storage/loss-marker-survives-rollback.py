# resources: cpus=3 memory_gb=4 seconds=30

"""A loss that release 1.0.0 has accepted after a rollback is not reported again after the next upgrade.

The server is killed while `synced-sequence` has its loss marker. Deleting the sync counter emulates a reboot.
OLD_LAUNCHER is release 1.0.0. --control deletes `synced-sequence` at the rollback.
"""
import os, shutil, time

from checks.harness.process_cluster import ManualCluster
from checks.harness.script import IS_CONTROL, SetupError, run_script, wait_until

LOSS_MARKER = (2 ** 63 - 1).to_bytes(8, "big")


def main():
    with ManualCluster(1) as cluster:
        server, new_launcher = cluster[1], cluster.launcher
        sequence_path, copy_path = server.data_directory / "state/log/synced-sequence", cluster.root / "copy"

        def start_release(launcher):
            cluster.launcher = launcher
            server.start()

        cluster.launcher = os.environ["OLD_LAUNCHER"]
        cluster.initialize("--shards", 1)
        server.connect().call_until_deadline("SET", "key", 1)
        server.stop()
        shutil.copytree(server.data_directory, copy_path)
        server.start()
        wait_until(server.is_ready, 30)
        server.connect().call_until_deadline("SET", "key", 2)
        server.stop()
        shutil.rmtree(server.data_directory)
        copy_path.rename(server.data_directory)
        start_release(new_launcher)
        deadline = time.monotonic() + 20
        while not (sequence_path.exists() and LOSS_MARKER in sequence_path.read_bytes()):
            if time.monotonic() > deadline:
                raise SetupError("synced-sequence never had the loss marker")
        server.process.kill()
        server.process.wait()
        start_release(os.environ["OLD_LAUNCHER"])
        if not wait_until(lambda: print(cluster.run_command("accept-loss", "--shards", "0,1")) or server.is_ready(), 25):
            raise SetupError("release 1.0.0 did not resume")
        server.connect().call_until_deadline("SET", "key", 3)
        server.stop()
        for path in [*server.counter_directory.iterdir(), *[sequence_path] * IS_CONTROL]:
            path.unlink()
        start_release(new_launcher)
        is_ready = wait_until(server.is_ready, 15)
        return not is_ready, f"the upgraded server is ready: {bool(is_ready)}"


run_script(main)
