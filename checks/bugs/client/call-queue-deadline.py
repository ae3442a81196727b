# resources: cpus=3 memory_gb=1.5 seconds=15

"""withTimeout must also bound the wait in the client's call queue."""
from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script

# The timeout of 100 ms, the 250 ms for a sent commit, and a margin for collector pauses.
MAX_DURATION_MS = 800


def check():
    with LocalCluster() as cluster, JavaProgram("QueuedDeadline.java", cluster.addresses, IS_CONTROL, heap_mb=2048) as program:
        duration_ms, outcome = program.read_until("RESULT").split(" ", 1)
        return int(duration_ms) > MAX_DURATION_MS, f"a call with a timeout of 100 ms ended after {duration_ms} ms with {outcome}"


run_script(check)
