# resources: cpus=1 memory_gb=1 seconds=15 tmpfs

"""Once a transaction is 5 s old and blocks another, `status` names it and `status --check` fails.

A transaction locks one key, and after 8 s a key on another shard, for which a payment then waits.
In the control both keys have one hash tag.
"""
import json, time

from checks.harness.process_cluster import ProcessCluster
from checks.harness.resp import encode_command
from checks.harness.script import IS_CONTROL, require_setup, run_script


def check_case():
    with ProcessCluster("a", 12) as cluster:
        holder, waiter = cluster[1].connect(), cluster[1].connect()
        token = holder.call("TXN.BEGIN", "LABEL", "settlement", "GETFORUPDATE", "{merchant}:job" if IS_CONTROL else "job")[0]
        time.sleep(8)
        require_setup(holder.call("TXN.GETFORUPDATE", token, "{merchant}:balance") == [None], "the second lock failed")
        waiter.socket.sendall(encode_command(["TXN.EXEC", "payment", "ADD", "{merchant}:balance", 1]))
        time.sleep(0.2)
        exit_code, output = cluster.run_command("status", "--check")
        row = json.loads(cluster.run_checked("transactions", "--json"))["transactions"][0]
        require_setup(row["label"] == "settlement" and row["blocked_count"] == 1, f"unexpected first transaction: {row}")
        return exit_code == 0, f"status --check exited with {exit_code} while a transaction over 8 s old blocked a payment: {output.splitlines()[0]}"


run_script(check_case)
