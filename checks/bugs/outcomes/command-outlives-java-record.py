# resources: cpus=1 memory_gb=1.5 seconds=25

"""Copies with one relative lifetime that start within the first half of it apply once, also across Java and RESP.

A Java call with a withRecordTtl of 6 s commits. Its repeat with EX 6 starts at once, and waits for a lock until the
record has expired. The control releases the lock before that. Release 1.1.0 keeps this promise.
"""

import time

from checks.harness.java import JavaProgram
from checks.harness.process_cluster import ProcessCluster
from checks.harness.resp import RespError
from checks.harness.script import IS_CONTROL, require_setup, run_script

TTL_SECONDS = 6


def repeat_payment(cluster, client, form):
    """Returns the repeat's reply, and how often the payment has applied."""
    key, payer, payee, counter = (f"{{{form}}}:{name}" for name in ("payment", "payer", "payee", "applied"))
    holder, repeater = cluster[1].connect(), cluster[1].connect()
    holder.call_until_success("SET", payer, 100)
    start_time = time.monotonic()
    fields = "copy", form, key, payer, payee, counter, 1, "PX", 1000 * TTL_SECONDS, 2**62
    print(*fields, file=client.process.stdin, flush=True)
    require_setup(client.read_until("copy").startswith("OK"), "the Java call did not commit")
    token = holder.call_checked("TXN.BEGIN", "GETFORUPDATE", payer)[0]
    operations = "ADDMIN", payer, -1, 0, "ADD", payee, 1, "ADD", counter, 1
    if form == "execute":
        repeater.send_command("TXN.EXEC", key, "EX", TTL_SECONDS, *operations)
    else:
        repeater.send_command("TXN.BEGIN", "IDEMPOTENCY", key, "EX", TTL_SECONDS, "DIGEST", key, "GETFORUPDATE", payer)
    require_setup(time.monotonic() - start_time < TTL_SECONDS / 2, "the repeat started after half of the TTL")
    time.sleep(1 if IS_CONTROL else TTL_SECONDS + 1.5)
    holder.call("TXN.ROLLBACK", token)
    reply = repeater.read_reply()
    if form == "run" and not isinstance(reply, RespError):
        reply = repeater.call("TXN.COMMIT", reply[0], *operations)
    return reply[:40], holder.call_until_success("GET", counter)


def check_promise():
    with (
        ProcessCluster("abc", 1, "--no-balancing") as cluster,
        JavaProgram("PaymentCopies.java", cluster.format_addresses()) as client,
    ):
        client.read_until("connected")
        results = {form: repeat_payment(cluster, client, form) for form in ("execute", "run")}
        return any(count != "1" for _, count in results.values()), f"replies and applied counts: {results}"


run_script(check_promise)
