# resources: cpus=1 memory_gb=1 seconds=10 tmpfs

"""A payment that was declined under its idempotency key is never charged.

TXN.COMMIT, TXN.DECLINE and runIdempotent each decline a payment from an empty account. The account is topped up, and
the payment is repeated. With --control it stays empty.
"""

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, get_outcome
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script

TOP_UP = 0 if IS_CONTROL else 500


def send_payment(connection: Connection, account: str, end: str) -> str:
    reply = connection.call("TXN.BEGIN", "IDEMPOTENCY", f"{account}:payment", "DIGEST", 500)
    if not isinstance(reply, RespError):
        operations = ["ADDMIN", account, -500, 0, "ADD", "merchant", 500] if end == "TXN.COMMIT" else []
        reply = connection.call(end, reply[0], *operations)
    return get_outcome(reply)


def check_promise() -> Result:
    with LocalCluster("--servers", 1, "--shards", 3) as cluster:
        connection = Connection(cluster.ports[0])
        connection.call_until_success("SET", "merchant", 0)
        outcomes = {}
        for end, expected_outcome in (("TXN.COMMIT", "CONDITION_FAILED"), ("TXN.DECLINE", "OK")):
            account = f"customer:{end}"
            require_setup(send_payment(connection, account, end) == expected_outcome, f"{end} did not decline")
            connection.call_checked("SET", account, TOP_UP)
            outcomes[end] = send_payment(connection, account, "TXN.COMMIT")
        program = cluster.start_java("RepeatedDecline.java", cluster.addresses, TOP_UP)
        first_outcome, outcomes["runIdempotent"] = program.communicate(timeout=90)[0].split()
        require_setup(first_outcome == "CONDITION_FAILED", f"runIdempotent got {first_outcome}")
        balance = connection.call_until_success("GET", "merchant")
        is_final = balance == "0" and set(outcomes.values()) == {"CONDITION_FAILED"}
        return not is_final, f"the repeats got {outcomes}; the merchant has {balance}"


run_script(check_promise)
