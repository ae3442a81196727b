# resources: cpus=1 memory_gb=2.5 seconds=70

"""Once `restore --resume` has succeeded, the interrupted run must not change the cluster.

The first run is paused, a second one finishes the restore, and the application deletes the vouchers that customers redeem.
Then the first run continues. The control kills it instead.
"""
import signal, time
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"voucher:{index}" for index in range(100_000)]
REDEEMED_KEYS = KEYS[:200]


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 3, port_offset=100) as target:
        file, client = Path(source.root, "wallet.backup"), Connection(source.ports[0])
        for start in range(0, len(KEYS), 1000):
            client.call_until_success("MSET", *(part for key in KEYS[start:start + 1000] for part in (key, 500)))
        source.run_command("backup", "--connect", source.addresses, file)

        client = Connection(target.ports[0])
        first_run = target.start_command("restore", "--connect", target.addresses, file)
        wait_or_fail(lambda: client.call_until_success("EXISTS", *KEYS[:1000]) > 0, 60, "the first restored key")
        first_run.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        time.sleep(3)
        print(target.run_command("restore", "--connect", target.addresses, "--resume", file)[1].splitlines()[-1])
        if client.call("DEL", *REDEEMED_KEYS) != len(REDEEMED_KEYS):
            raise RuntimeError("DEL did not delete every key of REDEEMED_KEYS")

        first_run.send_signal(signal.SIGCONT)
        print(f"first run: exit code {first_run.wait(120)}: {first_run.read_output().splitlines()[-1]}")
        recreated_count = client.call_until_success("EXISTS", *REDEEMED_KEYS)
        exit_code, output = target.run_command("backup", "--connect", target.addresses, Path(target.root, "next.backup"), check=False)
        return (recreated_count > 0 or exit_code != 0,
                f"{recreated_count} of {len(REDEEMED_KEYS)} deleted keys exist again; backup exited with {exit_code}: {output[:70]}")


run_script(check_promise)
