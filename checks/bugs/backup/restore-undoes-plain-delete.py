# resources: cpus=1 memory_gb=1 seconds=15

"""An application's DEL of a key that the restore has not loaded is kept, and fails the restore.

The restore pauses after its first key. An application sends a plain DEL for an unloaded key.
The control sends the same DEL in TXN.EXEC.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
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
                   if value is None and not isinstance(connection.call(*(("TXN.EXEC", "record:" + key) if IS_CONTROL else ()), "DEL", key), RespError))
        restore.send_signal(signal.SIGCONT)
        exit_code, value = restore.wait(120), call("GET", key)
        return exit_code == 0 or value == "valid", f"restore exited with {exit_code}, and {key} is {value!r}: {restore.read_output().splitlines()[-1]}"


run_script(check_promise)
