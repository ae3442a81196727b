# resources: cpus=1 memory_gb=2 seconds=25 tmpfs

"""A payment whose last execute call got TXN_TIMEOUT does not commit after every call has returned.

A server is paused for about 5 s, while other transactions lock the merchants. Each call has a timeout of 2 s, and is repeated once after
OUTCOME_UNKNOWN. Records have no TTL. With --control no server is paused.
"""
import collections, signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--shards", 6) as cluster:
        program = cluster.start_java("RepeatBeforeCommit.java", cluster.addresses)
        assert program.stdout.readline().strip() == "LOCKED"
        if not IS_CONTROL:
            cluster.send_signal(0, signal.SIGSTOP)
        program.stdin.write("\n")
        assert program.stdout.readline().strip() == "RETURNED"
        time.sleep(1)
        cluster.send_signal(0, signal.SIGCONT)
        time.sleep(5)
        counts = collections.Counter(tuple(line.split()) for line in program.communicate("\n", 60)[0].splitlines())
        assert counts, "the Java program printed no result"
        return (any(outcomes.split(",")[-1] not in ("OK", "OUTCOME_UNKNOWN") and times != "0" for outcomes, times in counts),
                f"payments by (outcomes, times applied): {dict(counts)}")


run_script(check_promise)
