# resources: cpus=1 memory_gb=1 seconds=15

"""An application's writes to the restored keys are kept, and fail the restore, also before the restore has loaded those keys.

The restore pauses once it has written its marker. An application sets a key that is not loaded yet, and deletes it.
The control uses a key that is already loaded.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"session:{index}" for index in range(2000)]


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        path, connection = cluster.root + "/backup", Connection(cluster.ports[0])
        connection.call_until_success("MSET", *(part for key in KEYS for part in (key, "valid")))
        cluster.run_command("backup", "--connect", cluster.addresses, path)
        connection.call_until_success("DEL", *KEYS)
        restore = cluster.start_command("restore", "--connect", cluster.addresses, path, "--prefix", "session:", "--threads", 1)
        wait_or_fail(lambda: any(connection.call_until_success("MGET", *KEYS)), 60, "the first restored key")
        restore.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        values = connection.call_until_success("MGET", *KEYS)
        # The paused restore may hold the locks of one batch.
        key = next(key for key, value in zip(KEYS, values)
                   if (value is not None) == IS_CONTROL and connection.call("SET", key, "renewed") == "OK")
        assert connection.call("DEL", key) == 1
        restore.send_signal(signal.SIGCONT)
        exit_code, value = restore.wait(90), connection.call_until_success("GET", key)
        return exit_code == 0 or value is not None, f"restore exited with {exit_code}, and the deleted {key} is {value!r}: {restore.read_output().splitlines()[-1]}"


run_script(check_promise)
