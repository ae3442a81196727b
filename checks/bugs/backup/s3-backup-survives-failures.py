# resources: cpus=2 memory_gb=3 seconds=60

"""An encrypted continuous backup in S3 outlives its command, its coordinator and an outage of the object store.

A restore then has exactly the acknowledged keys, and refuses an altered object before it writes.
--control omits the faults.
"""

import os
import signal
import tempfile

from checks.harness.local_cluster import LocalCluster
from checks.harness.object_store import BUCKET, ObjectStore
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, log_event, run_script

LOCATION = f"s3://{BUCKET}/wallet"
KEYS = [f"account:{index}" for index in range(3000)]


def write_keys(port, keys, value):
    Connection(port).call_until_success("MSET", *(part for key in keys for part in (key, value)))


def check_promise():
    with ObjectStore(80) as store, tempfile.NamedTemporaryFile() as key_file:
        key_file.write(os.urandom(32).hex().encode())
        key_file.flush()
        options = (
            "--server-option",
            f"s3-endpoint={store.endpoint}",
            "--server-option",
            f"backup-key-file={key_file.name}",
            "--server-option",
            "no-balancing=true",
        )
        with (
            LocalCluster("--servers", 3, "--shards", 3, *options, heap_mb=384) as source,
            LocalCluster("--servers", 1, *options, heap_mb=384, port_offset=50) as target,
        ):
            write_keys(source.ports[0], KEYS, "first")
            store.wait_until_ready()
            command = source.start_continuous_backup(LOCATION)
            log_event("the backup is restorable")
            write_keys(source.ports[0], KEYS[1000:], "second")
            survivor_index = 0
            if not IS_CONTROL:
                command.kill()
                store.process.send_signal(signal.SIGSTOP)
                coordinator_index = next(index for index in range(3) if "Coordinating the" in source.read_log(index))
                source.stop_server(coordinator_index)
                survivor_index = (coordinator_index + 1) % 3
            write_keys(source.ports[survivor_index], KEYS[2000:], "third")
            store.process.send_signal(signal.SIGCONT)
            log_event(source.run_command("backup-jobs", "--connect", source.addresses, "--stop", LOCATION)[1])

            directory = next(name for name in store.list_objects("wallet") if not name.endswith("header"))
            name = store.list_objects(directory + "/ranges")[-1]
            contents = store.read_object(name)
            store.write_object(name, contents[:-1])
            exit_code, refusal = target.run_command("restore", "--connect", target.addresses, LOCATION, check=False)
            connection = Connection(target.ports[0])
            if exit_code == 0 or f"{name} is damaged" not in refusal or connection.scan_keys(""):
                return True, f"a restore from a truncated object exited with {exit_code}: {refusal}"
            store.write_object(name, contents)
            log_event(target.run_command("restore", "--connect", target.addresses, LOCATION)[1])
            values = connection.call_until_success("MGET", *KEYS)
            expected = [value for value in ("first", "second", "third") for _ in range(1000)]
            key_count = len(connection.scan_keys(""))
            correct_count = sum(map(str.__eq__, expected, map(str, values)))
            return (
                values != expected or key_count != len(KEYS) or b"account:" in contents,
                f"the target has {key_count} keys, of which {correct_count} are correct",
            )


run_script(check_promise)
