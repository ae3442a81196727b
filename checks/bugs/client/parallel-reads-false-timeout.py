"""A call that load control refuses is retried; it must not get the non-retryable TXN_TIMEOUT."""
from common import *

CONCURRENCY = 30_000


def check():
    mode = "sequential" if IS_CONTROL else "parallel"
    with Cluster() as cluster, JavaProgram("ParallelReads.java", cluster.addresses, mode, CONCURRENCY, heap_mb=1024) as program:
        timeout_count, refusal_count = map(int, program.read_until("RESULT").split())
        if refusal_count == 0:
            raise RuntimeError(f"no attempt got OVERLOADED at concurrency {CONCURRENCY}")
        return timeout_count > 0, f"{mode} reads: {timeout_count} calls without a deadline got TXN_TIMEOUT, expected 0"


run_main(check)
