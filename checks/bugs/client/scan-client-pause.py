# resources: cpus=1 memory_gb=2 seconds=35 tmpfs

"""A scan must survive 35 s without contact to its client; the documented limit is 2 minutes."""
import signal, time

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script

PAUSE_SECONDS = 35


def check():
    with LocalCluster() as cluster, JavaProgram("PausedScan.java", cluster.addresses) as program:
        program.read_until("PAUSED")
        # In the control only the consumer waits, and the process keeps running.
        if not IS_CONTROL:
            program.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        program.process.send_signal(signal.SIGCONT)
        program.send_line()
        result = program.read_until("RESULT")
        return not result.startswith("complete"), result


run_script(check)
