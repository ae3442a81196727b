# resources: cpus=3 memory_gb=1.5 seconds=20

"""A stopping server must not keep attracting the new transactions that it refuses.

One idle transaction holds unrelated locks during a SIGTERM. --control omits it.
"""
import signal, time

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

MAX_REFUSAL_SPAN_MS = 1500


def check():
    with LocalCluster("--shards", 6) as cluster, JavaProgram("ShutdownTraffic.java", cluster.addresses) as program:
        program.read_until("READY")
        holder = Connection(cluster.ports[0])
        if not IS_CONTROL:
            assert get_outcome(holder.call("TXN.BEGIN", "GETFORUPDATE", *[f"held:{index}" for index in range(60)])) == "OK"
        cluster.send_signal(1, signal.SIGTERM)
        time.sleep(6)
        program.send_line()
        refusal_count, span_ms = map(int, program.read_until("RESULT").split())
        return span_ms > MAX_REFUSAL_SPAN_MS, f"one client got {refusal_count} refusals over {span_ms} ms"


run_script(check)
