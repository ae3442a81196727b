# resources: cpus=1 memory_gb=2 seconds=45

"""Backup refuses a half-restored cluster. The control starts the backup after the interrupted restore, and not before it."""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

KEY_COUNT = 200_000


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=50) as live, \
            LocalCluster("--servers", 1, port_offset=100) as target:
        client, live_client = Connection(source.ports[0]), Connection(live.ports[0])
        first_path, second_path = source.root + "/first", source.root + "/second"
        for start in range(0, KEY_COUNT, 1000):
            client.call_until_success("MSET", *[part for index in range(start, start + 1000) for part in (f"account:{index}", 100)])
        source.run_command("backup", "--connect", source.addresses, first_path)

        backup = None if IS_CONTROL else live.start_continuous_backup(second_path)
        restore = live.start_command("restore", "--connect", live.addresses, first_path, "--prefix", "account:", "--threads", 1)
        sample_keys = [f"account:{index}" for index in range(10)]
        restore.kill_when(lambda: any(live_client.call_until_success("MGET", *sample_keys)), "the first restored key")
        backup = backup or live.start_command("backup", "--connect", live.addresses, "--continuous", second_path)
        time.sleep(6)
        backup.terminate()
        backup.wait(30)
        print(backup.read_output().splitlines()[-1])

        exit_code, output = target.run_command("restore", "--connect", target.addresses, second_path, check=False)
        print(output)
        target_client = Connection(target.ports[0])
        key_count, marker_count = len(target_client.scan_keys("account:")), len(target_client.scan_keys("{probekv:restore}:"))
        return (exit_code == 0 and (0 < key_count < KEY_COUNT or marker_count > 0),
                f"restore exited with {exit_code}; the target has {key_count} of {KEY_COUNT} accounts and {marker_count} marker keys")


run_script(check_promise)
