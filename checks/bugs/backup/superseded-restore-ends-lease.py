# resources: cpus=1 memory_gb=2 seconds=45

"""An interrupted restore that continues must not make the run that has resumed it fail.

The first run is paused during its comparison, and continues during that of `restore --resume`. --control kills it instead.
"""
import signal
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"account:{index}" for index in range(30_000)]


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        file, client = Path(source.root, "wallet.backup"), Connection(source.ports[0])
        for start in range(0, len(KEYS), 1000):
            client.call_until_success("MSET", *(part for key in KEYS[start:start + 1000] for part in (key, 500)))
        source.run_command("backup", "--connect", source.addresses, file)

        def is_comparing(process):
            try:
                return any(path.read_text().startswith("restore-write") for path in Path(f"/proc/{process.pid}/task").glob("*/comm"))
            except OSError:
                return False

        def start_paused_restore(*options):
            process = target.start_command("restore", "--connect", target.addresses, "--threads", 1, *options, file)
            wait_or_fail(lambda: is_comparing(process), 90, "the comparison")
            process.send_signal(signal.SIGSTOP)
            return process

        first_run = start_paused_restore()
        second_run = start_paused_restore("--resume")
        first_run.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        print(f"first run: exit code {first_run.wait(60)}: {first_run.read_output().splitlines()[-1]}")
        second_run.send_signal(signal.SIGCONT)
        exit_code = second_run.wait(60)
        return exit_code != 0, f"restore --resume exited with {exit_code}: {second_run.read_output().splitlines()[-1]}"


run_script(check_promise)
