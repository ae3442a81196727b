# resources: cpus=3 memory_gb=2.5 seconds=20

"""Two stopping servers of one zone must not keep attracting the new transactions that they refuse.

One idle transaction holds unrelated locks during their SIGTERM. --control stops only one of the two.
"""
import signal, time

from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

MAX_REFUSAL_SPAN_MS = 1500


def check():
    with LocalCluster("--servers", 6, "--shards", 12) as cluster, JavaProgram("ShutdownTraffic.java", cluster.addresses) as program:
        program.read_until("READY")
        holder = Connection(cluster.ports[0])
        assert get_outcome(holder.call("TXN.BEGIN", "GETFORUPDATE", *[f"held:{index}" for index in range(120)])) == "OK"
        for index in [1] if IS_CONTROL else [1, 4]:
            cluster.send_signal(index, signal.SIGTERM)
        time.sleep(6)
        program.send_line()
        refusal_count, span_ms = map(int, program.read_until("RESULT").split())
        return span_ms > MAX_REFUSAL_SPAN_MS, f"one client got {refusal_count} refusals over {span_ms} ms"


run_script(check)
