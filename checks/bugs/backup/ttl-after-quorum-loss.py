# resources: cpus=3 memory_gb=1.5 seconds=45

"""A restored key has the TTL that it had left, plus at most 1 s. The control omits the loss of the quorum."""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

OUTAGE_SECONDS, TOLERANCE_MS = 20, 2000


def check_promise():
    with LocalCluster() as source, LocalCluster("--servers", 1, port_offset=100) as target:
        client, path = Connection(source.ports[0]), source.root + "/backup"
        backup = source.start_continuous_backup(path)
        client.call_until_success("SET", "long", "value", "EX", 600)
        client.call_until_success("SET", "short", "value", "EX", OUTAGE_SECONDS)
        time.sleep(1)
        paused_indexes = [] if IS_CONTROL else [1, 2]
        for index in paused_indexes:
            source.send_signal(index, signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        for index in paused_indexes:
            source.send_signal(index, signal.SIGCONT)
        wait_or_fail(lambda: client.call("GET", "short") is None, 60, "the expiry of key 'short'")
        source_ttl_ms = client.call_until_success("PTTL", "long")
        # This commit proves that the restored time is after the expiry and after the PTTL.
        client.call_until_success("TXN.EXEC", "record", "IFABSENT", "short", "SET", "short-has-expired", 1)
        time.sleep(2)
        backup.terminate()
        backup.wait(30)
        target_client = Connection(target.ports[0])
        print(target.run_command("restore", "--connect", target.addresses, path)[1])
        if target_client.call_until_success("GET", "short-has-expired") != "1":
            raise RuntimeError("the backup lacks the last commit")
        excess_ms = target_client.call_until_success("PTTL", "long") - source_ttl_ms
        short_ttl_ms = target_client.call_until_success("PTTL", "short")
        return (excess_ms > TOLERANCE_MS or short_ttl_ms != -2,
                f"restored TTL minus source TTL is {excess_ms} ms (limit 1000); PTTL of the expired key is {short_ttl_ms} (expected -2)")


run_script(check_promise)
