# resources: cpus=1 memory_gb=2.5 seconds=45

"""Restore succeeds only if the cluster equals the backup.

While restore sorts the changes, one of its temporary files gets a flipped bit and another is deleted. The control omits both faults.
"""
import signal, time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

KEY_COUNT, VALUE, COUNTER_COUNT = 2000, "A" * 50_000, 2000


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        client, path, temporary_directory = Connection(source.ports[0]), source.root + "/backup", Path(target.root, "sort")
        temporary_directory.mkdir()
        backup = source.start_continuous_backup(path)
        for index in range(COUNTER_COUNT):
            client.call_until_success("TXN.EXEC", f"payment:{index}", "ADD", f"balance:{index}", 500)
        for index in range(KEY_COUNT):
            client.call_until_success("SET", f"document:{index}", VALUE)
        expected = client.scan_keys()
        backup.terminate()
        backup.wait(30)

        restore = target.start_command("restore", "--connect", target.addresses, path, "--temp-dir", temporary_directory)
        list_files = lambda: [file for file in temporary_directory.rglob("*") if file.is_file() and file.stat().st_size > len(VALUE)]
        deadline = time.monotonic() + 60
        while len(list_files()) < 3:
            if restore.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError("restore created no temporary files: " + restore.read_output())
        restore.send_signal(signal.SIGSTOP)
        damaged_file, deleted_file = sorted(list_files(), key=lambda file: (len(file.name), file.name))[:2]
        if not IS_CONTROL:
            contents = bytearray(damaged_file.read_bytes())
            contents[len(contents) // 2 + 1000] ^= 2
            damaged_file.write_bytes(contents)
            deleted_file.unlink()
        restore.send_signal(signal.SIGCONT)
        exit_code = restore.wait(120)
        print(restore.read_output().splitlines()[-1])
        actual = Connection(target.ports[0]).scan_keys()
        missing_keys = sorted(set(expected) - set(actual))
        wrong_keys = [key for key in actual if key in expected and actual[key] != expected[key]]
        return (exit_code == 0 and actual != expected,
                f"restore exited with {exit_code}; {len(missing_keys)} keys are missing {missing_keys[:3]}; wrong values: {wrong_keys}")


run_script(check_promise)
