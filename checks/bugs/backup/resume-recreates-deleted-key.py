# resources: cpus=1 memory_gb=1.5 seconds=25

"""An application's writes during a restore must be kept, and must fail the restore.

While the restore is interrupted, the application deletes one restored flag and sets another, which is not restored yet.
With --control it only deletes the first.
"""
import time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"card-enabled:{index}" for index in range(30_000)]


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        file, client = Path(source.root, "wallet.backup"), Connection(source.ports[0])
        for start in range(0, len(KEYS), 1000):
            client.call_until_success("MSET", *(part for key in KEYS[start:start + 1000] for part in (key, 1)))
        source.run_command("backup", "--connect", source.addresses, file)
        client = Connection(target.ports[0])
        first_run = target.start_command("restore", "--connect", target.addresses, "--threads", 1, file)
        wait_or_fail(lambda: client.call_until_success("EXISTS", *KEYS[:1000]) > 0, 60, "the first restored key")
        first_run.kill()
        time.sleep(2)
        values = client.call_until_success("MGET", *KEYS[:1000])
        deleted_key, created_key = KEYS[values.index("1")], KEYS[values.index(None)]
        if client.call("DEL", deleted_key) != 1:
            raise RuntimeError(f"DEL {deleted_key} did not return 1")
        if not IS_CONTROL:
            client.call_until_success("SET", created_key, 1)
        exit_code, output = target.run_command("restore", "--connect", target.addresses, "--resume", file, check=False)
        value = client.call_until_success("GET", deleted_key)
        return (exit_code == 0 or value is not None,
                f"restore --resume exited with {exit_code} ({output.splitlines()[-1]}); the deleted key has the value {value}")


run_script(check_promise)
