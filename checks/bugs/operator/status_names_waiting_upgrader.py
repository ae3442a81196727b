# resources: cpus=1 memory_gb=1.5 seconds=30 tmpfs

"""`status` must name a transaction that is 5 s old and blocks another.

"payment" reads a key, then "stalled" reads it and stays idle. The payment's commit waits for "stalled".
In the control, "stalled" reads first.
"""
import time

from checks.harness.process_cluster import KEYS, ProcessCluster, write_keys
from checks.harness.resp import encode_command
from checks.harness.script import IS_CONTROL, run_script


def check_case():
    with ProcessCluster("abc", 12, "--no-balancing") as cluster:
        write_keys(cluster[1], "1")
        labels = ("stalled", "payment") if IS_CONTROL else ("payment", "stalled")
        connections, tokens = {label: cluster[1].connect() for label in labels}, {}
        for label in labels:
            tokens[label] = connections[label].call("TXN.BEGIN", "LABEL", label, "LOCKTIMEOUT", 25_000, "GET", KEYS[0])[0]
            time.sleep(0.1)
        connections["payment"].socket.sendall(encode_command(("TXN.COMMIT", tokens["payment"], "SET", KEYS[0], 2)))
        time.sleep(6)
        named_labels = [blocker["label"] for blocker in cluster.get_status()["long_blockers"]]
        listing = cluster.run_checked("transactions")
        print(listing)
        print("kill of the first row:", cluster.run_command("kill", "--transaction", listing.splitlines()[1].split()[0]))
        return "stalled" not in named_labels, f"status names {named_labels}"


run_script(check_case)
