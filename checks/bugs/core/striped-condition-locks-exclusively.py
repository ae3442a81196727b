# resources: cpus=3 memory_gb=1.5 seconds=20

"""A condition on a striped counter must behave like one on a plain key, which takes a shared lock.

Two transactions each read one idle counter with a shared lock, and commit with `IFEXISTS` on the other. Neither writes a
counter. --control sets --striping false.
"""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

KEYS = ["merchant:1", "merchant:2"]


def run_scenario():
    with LocalCluster("--shards", 4, "--server-option", f"striping={str(not IS_CONTROL).lower()}", uses_optimizing_jit=True) as cluster:
        clients = [Connection(cluster.ports[0], 90) for _ in range(2)]
        for _ in range(1500):
            clients[0].call_checked("TXN.COMMIT", clients[0].call_checked("TXN.BEGIN")[0], "ADD", KEYS[0], 1, "ADD", KEYS[1], 1)
        time.sleep(0.5)
        if not IS_CONTROL and cluster.sum_metric("counters_restripes_total") < len(KEYS):
            raise RuntimeError("the counters were not striped")
        tokens = [client.call_checked("TXN.BEGIN", "GET", key)[0] for client, key in zip(clients, KEYS)]
        for index, client in enumerate(clients):
            client.send_command("TXN.COMMIT", tokens[index], "IFEXISTS", KEYS[1 - index], "SET", f"statement:{index}", 1)
        replies = [client.read_reply() for client in clients]
        print(*replies, sep="\n")
        return replies != ["OK", "OK"], f"the commits got {[get_outcome(reply) for reply in replies]}"


run_script(run_scenario)
