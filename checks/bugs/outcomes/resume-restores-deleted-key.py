# resources: cpus=1 memory_gb=1.5 seconds=45

"""An application's write during a restore is kept, and fails the restore.

A restore is killed, an application deletes a restored key that has a TTL of 65 s, and the restore is resumed at an age of 35 s.
With --control the key has a TTL of 1 h.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEY_COUNT = 100_000
TTL_MS = 3_600_000 if IS_CONTROL else 65_000


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        connection, path = Connection(source.ports[0]), source.root + "/backup"
        for start in range(0, KEY_COUNT, 1000):
            connection.call_until_success("MSET", *(part for index in range(start, start + 1000) for part in (f"voucher:{index}", "valid")))
        token = connection.call_until_success("TXN.BEGIN", "READONLY")[0]
        key = connection.call("TXN.SCAN", token, "", 0, "COUNT", 1)[1][0]
        connection.call_until_success("PEXPIRE", key, TTL_MS)
        source.run_command("backup", "--connect", source.addresses, path)
        source.send_signal(0, signal.SIGKILL)

        restore = target.start_command("restore", "--connect", target.addresses, "--threads", 1, path)
        connection = Connection(target.ports[0])
        wait_or_fail(lambda: connection.call("GET", key) == "valid", 90, "the first restored key")
        restore.kill()
        time.sleep(33)
        remaining_ms = connection.call("PTTL", key)
        assert connection.call("DEL", key) == 1
        exit_code, output = target.run_command("restore", "--connect", target.addresses, "--resume", path, check=False)
        value = connection.call_until_success("GET", key)
        return value is not None, (f"the key was deleted with {remaining_ms} ms left; restore --resume exited with {exit_code}: "
                                   f"{output.splitlines()[-1]}; the key holds {value!r} with {connection.call('PTTL', key)} ms left")


run_script(check_promise)
