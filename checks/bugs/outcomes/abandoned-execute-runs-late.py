# resources: cpus=1 memory_gb=2 seconds=45 tmpfs

"""One call of execute applies at most once if its record TTL is longer than its timeout, as docs/client-guide.md advises.

One server is paused for 9 s under load. Each call has a timeout of 3 s. The record TTL is 5 s, or with --control one day.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script

RECORD_TTL_SECONDS = 86400 if IS_CONTROL else 5
TIMEOUT_SECONDS = 3
PAUSE_SECONDS = 9


def check_promise():
    with LocalCluster("--shards", 6, "--zone-rtt-ms", 20) as cluster:
        program = cluster.start_java("ShortRecordTtl.java", cluster.addresses, RECORD_TTL_SECONDS, TIMEOUT_SECONDS)
        assert program.stdout.readline().strip() == "STARTED"
        time.sleep(4)
        cluster.send_signal(0, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        cluster.send_signal(0, signal.SIGCONT)
        time.sleep(5)
        output = program.communicate("\n", 120)[0]
        rows = [line.split()[1:] for line in output.splitlines() if line.startswith("COUNT")]
        assert rows, output
        return any(int(row[2]) > 1 for row in rows), "delayed calls: " + "; ".join(
            f"{count} {kind} got {outcome}, applied {times}x" for kind, outcome, times, count in rows)


run_script(check_promise)
