# resources: cpus=1 memory_gb=2 seconds=20 tmpfs

"""A plain command that only waited for locks on a healthy cluster must not get UNAVAILABLE."""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

ROUND_COUNT = 3
FIRST_HOLD_SECONDS = 0.6


def run_round(cluster, round_index):
    """Returns the reply to a MULTI block whose read and whose write each wait for a lock."""
    first_key, second_key = f"first:{round_index}", f"second:{round_index}"
    first_holder, second_holder, client = (Connection(cluster.ports[0]) for _ in range(3))
    second_token = second_holder.call("TXN.BEGIN", "GETFORUPDATE", second_key)[0]
    first_token = None if IS_CONTROL else first_holder.call("TXN.BEGIN", "GETFORUPDATE", first_key)[0]
    client.send_commands(["MULTI"], ["INCR", first_key], ["SET", second_key, "value"], ["EXEC"])
    if first_token:
        time.sleep(FIRST_HOLD_SECONDS)
        first_holder.call("TXN.ROLLBACK", first_token)
    reply = [client.read_reply() for _ in range(4)][-1]
    validation = second_holder.call("TXN.DECLINE", second_token)
    if validation != "OK":
        raise RuntimeError(f"the holder of {second_key} lost its lock: {validation}")
    print(f"round {round_index}: {reply}")
    return get_outcome(reply)


def check():
    with LocalCluster(heap_mb=768) as cluster:
        outcomes = [run_round(cluster, index) for index in range(ROUND_COUNT)]
        return "UNAVAILABLE" in outcomes, f"EXEC got {outcomes} without a fault, expected LOCK_TIMEOUT"


run_script(check)
