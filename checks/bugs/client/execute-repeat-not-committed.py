# resources: cpus=1 memory_gb=2 seconds=20 tmpfs

"""A repeated execute must not report "not committed" for a payment whose record is COMMITTED."""
from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster() as cluster, JavaProgram("RepeatedExecute.java", cluster.addresses, not IS_CONTROL) as program:
        *codes, outcome = program.read_until("RESULT").split()
        assert outcome == "COMMITTED", outcome
        resp_reply = Connection(cluster.ports[0]).call(*(
            "TXN.EXEC {customer:7}:payment:1043 TIMEOUT 1000 ADDMIN {customer:7}:balance -500 0 ADD {merchant:3}:balance 500").split())
        return not set(codes) <= {"OK", "OUTCOME_UNKNOWN"}, (
            f"the record is {outcome}; repeats got {codes} from execute, and {get_outcome(resp_reply)} from TXN.EXEC")


run_script(check)
