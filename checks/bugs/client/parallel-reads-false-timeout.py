# resources: cpus=3 memory_gb=2.5 seconds=40

"""A call that load control refuses is retried; it must not get the non-retryable TXN_TIMEOUT."""
from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script

CONCURRENCY = 30_000


def check():
    mode = "sequential" if IS_CONTROL else "parallel"
    with LocalCluster() as cluster, JavaProgram("ParallelReads.java", cluster.addresses, mode, CONCURRENCY, heap_mb=1024) as program:
        timeout_count, refusal_count = map(int, program.read_until("RESULT").split())
        if refusal_count == 0:
            raise RuntimeError(f"no attempt got OVERLOADED at concurrency {CONCURRENCY}")
        return timeout_count > 0, f"{mode} reads: {timeout_count} calls without a deadline got TXN_TIMEOUT, expected 0"


run_script(check)
