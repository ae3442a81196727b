# resources: cpus=1 memory_gb=2 seconds=60

"""`restore` succeeds on a target that has space for the data, also if a shard's keys exceed its share of the feed's space.

The target has 1 GiB free, and the backup 96 MiB under one hash tag. The control has the machine's free space.
"""
import os

from checks.harness.local_cluster import LocalCluster, SmallDiskCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

SHARD_COUNT, KEY_COUNT, VALUE_BYTES = 64, 96, 1 << 20


def check_promise():
    target_class = LocalCluster if IS_CONTROL else SmallDiskCluster
    with LocalCluster("--servers", 1) as source, target_class("--servers", 1, "--shards", SHARD_COUNT, port_offset=100) as target:
        path, connection = source.root + "/backup", Connection(source.ports[0])
        for index in range(KEY_COUNT):
            connection.call_until_success("SET", f"{{merchant}}:{index}", os.urandom(VALUE_BYTES))
        source.run_command("backup", "--connect", source.addresses, path)
        exit_code, output = target.run_command("restore", "--connect", target.addresses, path, check=False)
        return exit_code != 0, f"restore exited with {exit_code}: {output.splitlines()[-1]}"


run_script(check_promise)
