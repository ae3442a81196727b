# resources: cpus=1 memory_gb=2 seconds=60 tmpfs

"""Restore --time T has every commit that was acknowledged before T, while all wall clocks are right.

All servers restart with wall clocks that are 10 minutes ahead, and then restart with right clocks. With --control all clocks are always right.
It needs libfaketime.
"""
import datetime
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, connect_when_listening
from checks.harness.script import IS_CONTROL, run_script

KEYS = [f"payment:{index}" for index in range(30)]


def check_promise():
    with LocalCluster("--shards", 3) as cluster:
        path = cluster.root + "/backup"
        backup = cluster.start_continuous_backup(path)
        for index in range(3):
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(1)
        servers = [cluster.start_server_with_clock(index, 0 if IS_CONTROL else 600) for index in range(3)]
        connect_when_listening(cluster.ports[0]).call_until_success("SET", "first", 1, attempt_count=300)
        for server in servers:
            server.kill()
            server.wait()
        cluster.start_servers()
        connection = Connection(cluster.ports[0])
        for key in KEYS:
            connection.call_until_success("SET", key, 1)
        time.sleep(3)
        restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(3)
        backup.terminate()
        backup.wait(30)
        print(cluster.run_command("verify-backup", path)[1])
        with LocalCluster("--servers", 1, port_offset=100) as target:
            exit_code, output = target.run_command("restore", "--connect", target.addresses, path, "--time", restore_time, check=False)
            key_count = Connection(target.ports[0]).call_until_success("EXISTS", *KEYS)
        return exit_code == 0 and key_count < len(KEYS), (
            f"restore --time {restore_time} exited with {exit_code} ({output.splitlines()[-1]}), and has {key_count} of {len(KEYS)} "
            "commits that were acknowledged 3 s before that time")


run_script(check_promise)
