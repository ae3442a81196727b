"""Cancel or orTimeout on a future, before the commit is sent, must roll the transaction back."""
from common import *


def check():
    mode = "managed" if IS_CONTROL else "explicit"
    with Cluster() as cluster, JavaProgram("CancelledCommit.java", cluster.addresses, mode) as program:
        balance = int(program.read_until("RESULT"))
        return balance != 0, f"{mode} transaction: the balance is {balance} after orTimeout and close, expected 0"


run_main(check)
