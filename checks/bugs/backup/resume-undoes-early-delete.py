# resources: cpus=1 memory_gb=1 seconds=20

"""`restore --resume` fails if an application has set and deleted a key that the interrupted run had not loaded.

The control uses a key that is already loaded.
"""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"session:{index}" for index in range(2000)]


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        path, call = cluster.root + "/backup", Connection(cluster.ports[0]).call_until_success
        arguments = ["--connect", cluster.addresses, path, "--threads", 1]
        call("MSET", *(part for key in KEYS for part in (key, "valid")))
        cluster.run_command("backup", *arguments)
        call("DEL", *KEYS)
        restore = cluster.start_command("restore", *arguments)
        wait_or_fail(lambda: any(call("MGET", *KEYS)), 60, "the first restored key")
        restore.kill()
        time.sleep(1)
        key = next(key for key, value in zip(KEYS, call("MGET", *KEYS)) if (value is not None) == IS_CONTROL)
        call("SET", key, "renewed")
        call("DEL", key)
        exit_code, _ = cluster.run_command("restore", "--resume", *arguments, check=False)
        return exit_code == 0 or call("GET", key) is not None, f"restore --resume exited with {exit_code}, and the deleted {key} is {call('GET', key)!r}"


run_script(check_promise)
