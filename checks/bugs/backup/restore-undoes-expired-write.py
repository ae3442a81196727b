# resources: cpus=1 memory_gb=1 seconds=15

"""An application's write to a key that the restore has not loaded is kept, and fails the restore, also if it has a short TTL.

The restore pauses after its first key. An application sets an unloaded key with PX 500, and sees it expire.
The control sets it with PX 600000.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"session:{index}" for index in range(2000)]


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        path, connection = cluster.root + "/backup", Connection(cluster.ports[0])
        call = connection.call_until_success
        call("MSET", *(part for key in KEYS for part in (key, "valid")))
        cluster.run_command("backup", "--connect", cluster.addresses, path)
        call("DEL", *KEYS)
        restore = cluster.start_command("restore", "--connect", cluster.addresses, path, "--threads", 1)
        wait_or_fail(lambda: any(call("MGET", *KEYS)), 60, "the first restored key")
        restore.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        # The paused restore may hold the locks of three batches.
        key = next(key for key, value in zip(KEYS, call("MGET", *KEYS))
                   if value is None and connection.call("SET", key, "revoked", "PX", 600000 if IS_CONTROL else 500) == "OK")
        if not IS_CONTROL:
            wait_or_fail(lambda: call("GET", key) is None, 10, "the key's expiry")
        restore.send_signal(signal.SIGCONT)
        exit_code, value = restore.wait(120), call("GET", key)
        return exit_code == 0 or value == "valid", f"restore exited with {exit_code}, and {key} is {value!r}: {restore.read_output().splitlines()[-1]}"


run_script(check_promise)
