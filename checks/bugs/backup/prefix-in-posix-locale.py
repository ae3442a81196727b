# resources: cpus=1 memory_gb=1.5 seconds=20 tmpfs

"""Restore succeeds only if the cluster equals the backup. The control uses the locale C.UTF-8 instead of POSIX."""
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

PREFIX, KEY_COUNT = "{m\u00fc\u015fteri:7}:".encode(), 10


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        client, path = Connection(source.ports[0]), source.root + "/backup"
        for index in range(KEY_COUNT):
            client.call_until_success("SET", PREFIX + b"%d" % index, index)
        source.run_command("backup", "--connect", source.addresses, path)
        exit_code, output = target.run_command("restore", "--connect", target.addresses, path, "--prefix", PREFIX, check=False,
                                               environment={"LC_ALL": "C.UTF-8" if IS_CONTROL else "POSIX"})
        print(output)
        key_count = len(Connection(target.ports[0]).scan_keys(PREFIX))
        return (exit_code == 0 and key_count != KEY_COUNT,
                f"restore exited with {exit_code}, and the target has {key_count} of {KEY_COUNT} keys")


run_script(check_promise)
