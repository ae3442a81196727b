# resources: cpus=1 memory_gb=2 seconds=50 tmpfs

"""Restore --time T has no commit that began after T, although one server's wall clock is an hour behind.

All servers restart, and that server leads the only shard because it has the longer log. Two servers and the backup's host have
right clocks. With --control all do. It needs libfaketime.
"""
import datetime
import os, signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, connect_when_listening
from checks.harness.script import IS_CONTROL, run_script

DOWNTIME_SECONDS, MISTAKE_DELAY_SECONDS = 5, 3


def check_promise():
    with LocalCluster("--shards", os.environ.get("SHARD_COUNT", 1)) as cluster:
        path = cluster.root + "/backup"
        cluster.send_signal(1, signal.SIGKILL)
        Connection(cluster.ports[0]).call_until_success("SET", "balance", "correct")
        for index in (0, 2):
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(DOWNTIME_SECONDS)
        cluster.start_servers("--server", cluster.servers[1]["id"])
        cluster.start_server_with_clock(0, 0 if IS_CONTROL else -3600)
        connection = connect_when_listening(cluster.ports[0])
        connection.call_until_success("SET", "first", 1, attempt_count=300)
        cluster.start_servers("--server", cluster.servers[2]["id"])
        backup = cluster.start_continuous_backup(path)
        time.sleep(1)
        restore_time = datetime.datetime.now(datetime.timezone.utc)
        time.sleep(MISTAKE_DELAY_SECONDS)
        connection.call_until_success("SET", "balance", "mistake")
        time.sleep(DOWNTIME_SECONDS + 5)
        backup.terminate()
        backup.wait(30)
        with LocalCluster("--servers", 1, port_offset=100) as target:
            print(target.run_command("restore", "--connect", target.addresses, path, "--time", restore_time.isoformat())[1])
            value = Connection(target.ports[0]).call_until_success("GET", "balance")
        return value != "correct", f"--time {restore_time.isoformat()}, {MISTAKE_DELAY_SECONDS} s before the mistake, restored {value!r}"


run_script(check_promise)
