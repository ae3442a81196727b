# resources: cpus=1 memory_gb=1.5 seconds=40 tmpfs

"""`restore --resume` must not report an application's writes when only the earlier run has written.

The earlier run is still loading, as after a lost terminal session. The control stops it with SIGSTOP first.
"""
import signal

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

BATCH_COUNT = 30


def check_promise():
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=50) as target:
        connection, path = Connection(source.ports[0]), source.root + "/backup"
        for batch in range(BATCH_COUNT):
            connection.call_until_success("MSET", *(part for index in range(1000) for part in (f"key:{batch}:{index}", index)))
        source.run_command("backup", "--connect", source.addresses, path)
        arguments = ("restore", "--connect", target.addresses, path)
        first_run = target.start_command(*arguments, "--threads", 1)
        wait_or_fail(lambda: "Restoring:" in first_run.read_output(), 60, "the first run's progress")
        first_run.send_signal(signal.SIGSTOP)
        second_run = target.start_command(*arguments, "--resume", "--threads", 1)
        # The pause only keeps the first run from finishing while the second one's JVM starts.
        wait_or_fail(lambda: "restorable from" in second_run.read_output(), 60, "the second run's verification")
        if not IS_CONTROL:
            first_run.send_signal(signal.SIGCONT)
        second_run.wait(120)
        first_run.send_signal(signal.SIGCONT)
        first_run.wait(120)
        output = second_run.read_output().splitlines()[-1]
        return "restore into a new cluster" in output, (
            f"--resume exited with {second_run.returncode}: {output}; the first run exited with {first_run.returncode}, "
            f"and the cluster has {len(Connection(target.ports[0]).scan_keys())} of {BATCH_COUNT * 1000} keys")


run_script(check_promise)
