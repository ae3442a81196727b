# resources: cpus=1 memory_gb=1 seconds=5 tmpfs

"""IFEQ is true for the value that GET returns. The key holds an idempotency record, or with --control a plain value."""
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        connection = Connection(cluster.ports[0])
        connection.call_until_success(*(["SET", "payment", "COMMITTED"] if IS_CONTROL else ["TXN.EXEC", "payment", "ADD", "merchant", 500]))
        value = connection.call("GET", "payment")
        reply = connection.call("TXN.EXEC", "refund", "IFEQ", "payment", value, "ADD", "merchant", -500)
        return get_outcome(reply) == "CONDITION_FAILED", (
            f"GET returned {value!r}; IFEQ with that value got {reply!r}; the refund is {connection.call('TXN.OUTCOME', 'refund')}")


run_script(check_promise)
