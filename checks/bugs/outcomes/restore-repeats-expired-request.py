# resources: cpus=1 memory_gb=1.5 seconds=30 tmpfs

"""A request whose record has expired does not apply again in a restored cluster, whatever its clocks.

The source's clock is 10 minutes ahead, or with --control right. Of two payments' records, one expires before the
backup. Both repeats go to the restored cluster, whose clock is right. It needs libfaketime.
"""

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, connect_when_listening, create_expiry, get_outcome
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script, wait_or_fail

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 600


def check_promise() -> Result:
    with LocalCluster("--servers", 1) as source, LocalCluster("--servers", 1, port_offset=100) as target:
        source.stop_server(0)
        source.start_server_with_clock(0, CLOCK_OFFSET_SECONDS)
        connection = connect_when_listening(source.ports[0])
        connection.call_until_success("SET", "merchant", 0, attempt_count=300)
        payments = [
            ["TXN.EXEC", key, *create_expiry(CLOCK_OFFSET_SECONDS + lifetime_seconds), "ADD", "merchant", 1]
            for key, lifetime_seconds in (("payment", 3), ("recent", 300))
        ]
        require_setup(connection.call_pipeline(payments) == ["OK", "OK"], "a first copy failed")
        wait_or_fail(lambda: connection.call("GET", "payment") is None, 10, "the expiry of the record")
        path = source.root + "/backup"
        source.run_command("backup", "--connect", source.addresses, path)
        target.run_command("restore", "--connect", target.addresses, path)
        restored = Connection(target.ports[0])
        outcomes = [get_outcome(reply) for reply in restored.call_pipeline(payments)]
        balance = restored.call_until_success("GET", "merchant")
        return balance != "2" or outcomes[1] != "OK", f"the repeats got {outcomes}; the merchant has {balance}"


run_script(check_promise)
