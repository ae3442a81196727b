# resources: cpus=3 memory_gb=1.5 seconds=45

"""Restore --time T has every commit that was acknowledged before T, although one server's wall clock is 0.9 s ahead.

All servers restart. Two servers and the backup's host have right clocks. With --control all do. It needs libfaketime.
"""
import datetime
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, connect_when_listening
from checks.harness.script import IS_CONTROL, run_script

TOLERANCE_SECONDS = 0.3


def check_promise():
    with LocalCluster("--shards", 3) as cluster:
        path = cluster.root + "/backup"
        for index in range(3):
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(2)
        cluster.start_servers("--server", cluster.servers[1]["id"])
        time.sleep(2)
        cluster.start_server_with_clock(0, 0 if IS_CONTROL else 0.9)
        connection = connect_when_listening(cluster.ports[0])
        connection.call_until_success("SET", "first", 1, attempt_count=300)
        cluster.start_servers("--server", cluster.servers[2]["id"])
        backup = cluster.start_continuous_backup(path)
        acknowledgement_times = []
        for index in range(60):
            connection.call_until_success("SET", f"payment:{index}", 1)
            acknowledgement_times.append(time.time())
            time.sleep(0.05)
        restore_time = datetime.datetime.now(datetime.timezone.utc)
        time.sleep(3)
        backup.terminate()
        backup.wait(30)
        with LocalCluster("--servers", 1, port_offset=100) as target:
            print(target.run_command("restore", "--connect", target.addresses, path, "--time", restore_time.isoformat())[1])
            keys = Connection(target.ports[0]).scan_keys()
        missing_ages = [restore_time.timestamp() - acknowledgement_time
                        for index, acknowledgement_time in enumerate(acknowledgement_times) if f"payment:{index}" not in keys]
        return max(missing_ages, default=0) > TOLERANCE_SECONDS, (
            f"restore --time T lacks {len(missing_ages)} commits that were acknowledged up to {max(missing_ages, default=0):.2f} s before T")


run_script(check_promise)
