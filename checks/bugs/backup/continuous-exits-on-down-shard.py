# resources: cpus=1 memory_gb=2.5 seconds=85 tmpfs

"""Backup --continuous waits for a cluster that is down.

It starts while two servers of six are down for 45 s, so that some shards have no quorum. The control starts it before the outage.
"""
import itertools
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script

OUTAGE_SECONDS = 45


def check_promise():
    with LocalCluster("--servers", 6, "--shards", 8, "--server-option", "rebuild-delay-ms=600000", heap_mb=384) as cluster:
        path = cluster.root + "/backup"
        backup = cluster.start_continuous_backup(path)
        if not IS_CONTROL:
            backup.terminate()
            backup.wait(30)
        for indexes in itertools.product((0, 3), (1, 4)):
            for index in indexes:
                cluster.send_signal(index, signal.SIGKILL)
            time.sleep(3)
            client = Connection(cluster.ports[2])
            if client.call("GET", "{probekv:restore}:") is None and isinstance(client.call("MGET", *range(200)), RespError):
                break
            cluster.start_servers()
            time.sleep(3)
        else:
            raise RuntimeError("no pair of servers stops a shard other than that of the restore marker")
        if not IS_CONTROL:
            backup = cluster.start_command("backup", "--connect", cluster.addresses, "--continuous", path)
        time.sleep(OUTAGE_SECONDS)
        return backup.poll() is not None, f"the backup's exit code is {backup.poll()}; its last line: {backup.read_output().splitlines()[-1:]}"


run_script(check_promise)
