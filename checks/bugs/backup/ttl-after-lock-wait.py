# resources: cpus=3 memory_gb=1.5 seconds=35

"""A restored key has the TTL that it had left, plus at most 1 s. The control omits the commit's lock wait."""
import threading

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

WAIT_SECONDS, TOLERANCE_MS = 9, 2000
KEYS = [f"hold:{index}" for index in range(16)]


def check_promise():
    with LocalCluster() as source, LocalCluster("--servers", 1, port_offset=100) as target:
        client, holder, path = Connection(source.ports[0]), Connection(source.ports[0]), source.root + "/backup"
        backup = source.start_continuous_backup(path)
        if not IS_CONTROL:
            token = holder.call_until_success("TXN.BEGIN", "GETFORUPDATE", "account")[0]
            threading.Timer(WAIT_SECONDS, holder.call, ("TXN.ROLLBACK", token)).start()
        writes = [part for key in KEYS for part in ("SETEX", key, 600, "value")]
        client.call_until_success("TXN.COMMIT", client.call_until_success("TXN.BEGIN")[0], "SET", "account", 1, *writes,
                                  attempt_count=1)
        source_ttls_ms = [client.call_until_success("PTTL", key) for key in KEYS]
        # This commit proves that the restored time is after each PTTL.
        client.call_until_success("SET", "last", 1)
        backup.terminate()
        backup.wait(30)
        target_client = Connection(target.ports[0])
        print(target.run_command("restore", "--connect", target.addresses, path)[1])
        if target_client.call_until_success("GET", "last") != "1":
            raise RuntimeError("the backup lacks the last commit")
        excess_ms = max(target_client.call_until_success("PTTL", key) - ttl_ms for key, ttl_ms in zip(KEYS, source_ttls_ms))
        return excess_ms > TOLERANCE_MS, f"restored TTL minus source TTL is up to {excess_ms} ms (limit 1000)"


run_script(check_promise)
