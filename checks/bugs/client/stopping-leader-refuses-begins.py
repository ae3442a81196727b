"""A stopping server must not keep attracting the new transactions that it refuses.

One idle transaction holds unrelated locks during a SIGTERM. --control omits it.
"""
from common import *

MAX_REFUSAL_SPAN_MS = 1500


def check():
    with Cluster("--shards", 6) as cluster, JavaProgram("ShutdownTraffic.java", cluster.addresses) as program:
        program.read_until("READY")
        holder = Connection(cluster.ports[0])
        if not IS_CONTROL:
            assert get_outcome(holder.call("TXN.BEGIN", "GETFORUPDATE", *[f"held:{index}" for index in range(60)])) == "OK"
        cluster.send_signal(1, signal.SIGTERM)
        time.sleep(6)
        program.send_line()
        refusal_count, span_ms = map(int, program.read_until("RESULT").split())
        return span_ms > MAX_REFUSAL_SPAN_MS, f"one client got {refusal_count} refusals over {span_ms} ms"


run_main(check)
