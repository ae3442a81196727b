# resources: cpus=1 memory_gb=2 seconds=25 tmpfs

"""Cancel or orTimeout on a future, before the commit is sent, must roll the transaction back."""
from checks.harness.java import JavaProgram
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check():
    mode = "managed" if IS_CONTROL else "explicit"
    with LocalCluster() as cluster, JavaProgram("CancelledCommit.java", cluster.addresses, mode) as program:
        balance = int(program.read_until("RESULT"))
        return balance != 0, f"{mode} transaction: the balance is {balance} after orTimeout and close, expected 0"


run_script(check)
