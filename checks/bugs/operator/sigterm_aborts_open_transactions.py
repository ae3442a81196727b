# resources: cpus=3 memory_gb=1 seconds=5

"""On SIGTERM a server lets open transactions finish, for up to 5 s.

Server 1 coordinates 60 transactions with one lock each, which commit 500 ms after the signal. The control sends no signal.
"""
import time

from checks.harness.process_cluster import KEYS, ProcessCluster, write_keys
from checks.harness.script import IS_CONTROL, run_script


def check_case():
    with ProcessCluster("abc", 12, "--no-balancing") as cluster:
        write_keys(cluster[1], "1")
        connection = cluster[1].connect()
        tokens_by_key = {key: connection.call("TXN.BEGIN", "GETFORUPDATE", key)[0] for key in KEYS[:60]}
        if not IS_CONTROL:
            cluster[1].process.terminate()
        time.sleep(0.5)
        replies = connection.call_pipeline([("TXN.COMMIT", token, "SET", key, 2) for key, token in tokens_by_key.items()])
        errors = [reply for reply in replies if reply != "OK"]
        return bool(errors), f"{len(errors)} of {len(replies)} commits failed {errors[:1]}"


run_script(check_case)
