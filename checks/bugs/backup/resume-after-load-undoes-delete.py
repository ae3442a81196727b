# resources: cpus=1 memory_gb=1.5 seconds=40

"""`restore --resume` keeps an application's delete, also if the interrupted run had loaded every key.

The first run is killed during its comparison. An application deletes a key while the resumed run compares the cluster.
The control kills the first run during its load.
"""
import re, signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"session:{index}" for index in range(200000)]
MARKER_PREFIX = "{probekv:restore}:"


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        path, connection = cluster.root + "/backup", Connection(cluster.ports[0])
        call, arguments = connection.call_until_success, ["--connect", cluster.addresses, path, "--threads", 1]
        groups = [KEYS[index:index + 500] for index in range(0, len(KEYS), 500)]
        for group in groups:
            call("MSET", *(part for key in group for part in (key, "valid")))
        cluster.run_command("backup", *arguments)
        for group in groups:
            call("DEL", *group)
        restore = cluster.start_command("restore", *arguments)
        wait_or_fail(lambda: any(call("MGET", *groups[0], *groups[1])), 60, "the first restored key")
        # A key of one of the first ranges, which the resumed run compares first.
        key = next(key for key in KEYS[:1000] if call("GET", key))
        if not IS_CONTROL:
            wait_or_fail(lambda: not any(name.endswith(":cursor") for name in connection.scan_keys(MARKER_PREFIX)), 120, "the load's end")
        restore.kill()
        restore.wait(30)
        assert connection.scan_keys(MARKER_PREFIX), "the first run has finished"
        restore = cluster.start_command("restore", "--resume", *arguments)
        wait_or_fail(lambda: "is intact" in restore.read_output(), 60, "the backup's verification")
        # Pauses slow the comparison down until it reports its progress.
        while True:
            restore.send_signal(signal.SIGSTOP)
            if re.search(r"Comparing: .*\([1-9]\d%\)", restore.read_output()):
                break
            assert restore.poll() is None and "Restoring" not in restore.read_output(), restore.read_output()
            time.sleep(0.5)
            restore.send_signal(signal.SIGCONT)
            time.sleep(0.03)
        assert call("DEL", key) == 1
        restore.send_signal(signal.SIGCONT)
        exit_code, value = restore.wait(120), call("GET", key)
        return exit_code == 0 or value is not None, f"restore exited with {exit_code}, and the deleted {key} is {value!r}: {restore.read_output().splitlines()[-1]}"


run_script(check_promise)
