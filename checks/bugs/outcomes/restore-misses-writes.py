# resources: cpus=1 memory_gb=1.5 seconds=50

"""Restore succeeds only if the cluster equals the backup.

As soon as the last key is loaded, an application changes one key and deletes another in the first slot range, while restore still runs.
With --control it does so during the load.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEY_COUNT = 400_000


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        connection, path = Connection(source.ports[0]), source.root + "/backup"
        for start in range(0, KEY_COUNT, 1000):
            connection.call_until_success("MSET", *(part for index in range(start, start + 1000) for part in (f"balance:{index}", 100)))
        token = connection.call_until_success("TXN.BEGIN", "READONLY")[0]
        changed_key, deleted_key = connection.call("TXN.SCAN", token, "", 0, "COUNT", 2)[1][::2]
        source.run_command("backup", "--connect", source.addresses, path)
        source.send_signal(0, signal.SIGKILL)

        restore = target.start_command("restore", "--connect", target.addresses, "--threads", 1, path)
        connection, counter_keys = Connection(target.ports[0]), []
        wait_or_fail(lambda: counter_keys.extend(key for key in connection.scan_keys("{probekv:restore}:") if key[-1].isdigit()) or counter_keys,
                   90, "the restore's marker")
        wait_or_fail(lambda: int(connection.call_until_success("GET", counter_keys[0])) >= (KEY_COUNT // 2 if IS_CONTROL else KEY_COUNT), 150, "the load")
        time.sleep(0.25)
        reply = connection.call_pipeline([["MULTI"], ["SET", changed_key, 0], ["DEL", deleted_key], ["EXISTS", counter_keys[0]], ["EXEC"]])[-1]
        if isinstance(reply, RespError):
            return False, f"the write was refused: {reply}"
        assert reply == ["OK", 1, 1], f"the restore had ended before the write: {reply}"
        write_time = time.monotonic()
        restore.wait(150)
        return restore.returncode == 0, (
            f"{time.monotonic() - write_time:.1f} s after the write, restore exited with {restore.returncode}: "
            f"{restore.read_output().splitlines()[-1]}; the two keys hold {connection.call('MGET', changed_key, deleted_key)}")


run_script(check_promise)
