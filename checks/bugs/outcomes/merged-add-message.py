# resources: cpus=1 memory_gb=1 seconds=10 tmpfs

"""CONDITION_FAILED names an add that the client has sent, also if a transaction has several adds to one key.

Each case is one TXN.EXEC whose last add fails, or whose key holds no integer. --control sends only that last add.
"""

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script

MAX_INT64 = (1 << 63) - 1
LAST_ADD = f"ADD k {140 if IS_CONTROL else 40}"
# The stored value and the adds.
CASES = [
    ("text", ["ADD k 490", "ADD k 10"]),
    (MAX_INT64 - 100, ["ADD k 70", LAST_ADD]),
    (MAX_INT64 - 100, ["ADDMIN k 70 5", LAST_ADD]),
]


def check_promise() -> Result:
    with LocalCluster("--servers", 1, "--shards", 1) as cluster:
        connection = Connection(cluster.ports[0])
        wrong_replies = []
        for index, (value, adds) in enumerate(CASES):
            connection.call_until_success("SET", "k", value)
            sent_adds = adds[-1:] if IS_CONTROL else adds
            reply = connection.call("TXN.EXEC", f"request:{index}", *" ".join(sent_adds).split())
            require_setup(get_outcome(reply) == "CONDITION_FAILED", f"{sent_adds} on {value} got {reply}")
            if not any(f" {add} failed" in reply for add in sent_adds):
                wrong_replies.append(reply)
        return (
            wrong_replies,
            f"{len(wrong_replies)} of {len(CASES)} replies name no add of the request: {wrong_replies}",
        )


run_script(check_promise)
