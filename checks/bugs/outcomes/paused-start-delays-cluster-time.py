# resources: cpus=3 memory_gb=2 seconds=55

"""Restore --time T has no commit that began after T, while all wall clocks are right.

All servers restart. The first is paused for about 8 s while the second starts, and the third starts later. With --control no server is paused.
"""
import datetime
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

TOLERANCE_SECONDS = 2


def check_promise():
    with LocalCluster("--shards", 3) as cluster:
        path = cluster.root + "/backup"
        for index in range(3):
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(5)
        cluster.start_servers("--server", cluster.servers[0]["id"])
        time.sleep(2)
        if not IS_CONTROL:
            cluster.send_signal(0, signal.SIGSTOP)
        cluster.start_servers("--server", cluster.servers[1]["id"])
        time.sleep(6)
        cluster.send_signal(0, signal.SIGCONT)
        connection = Connection(cluster.ports[0])
        connection.call_until_success("SET", "before", 1)
        cluster.start_servers()
        backup = cluster.start_continuous_backup(path)
        time.sleep(1)
        restore_time, start_time, delays_seconds = datetime.datetime.now(datetime.timezone.utc).isoformat(), time.monotonic(), []
        for _ in range(120):
            time.sleep(0.1)
            delays_seconds.append(round(time.monotonic() - start_time, 2))
            connection.call_until_success("SET", f"after:{delays_seconds[-1]}", 1)
        backup.terminate()
        backup.wait(30)
        with LocalCluster("--servers", 1, port_offset=100) as target:
            target.run_command("restore", "--connect", target.addresses, path, "--time", restore_time)
            keys = Connection(target.ports[0]).scan_keys()
        restored_delays = [delay for delay in delays_seconds if f"after:{delay}" in keys]
        return max(restored_delays, default=0) > TOLERANCE_SECONDS, (
            f"restore --time T has {len(restored_delays)} commits that began after T, by up to {max(restored_delays, default=0)} s")


run_script(check_promise)
