# resources: cpus=3 memory_gb=2.5 seconds=20

"""On SIGTERM, backup --continuous saves acknowledged commits for up to 5 s.

The backup is paused during 200 commits of 100 KB. Then a commit on several shards waits for a lock, and the backup continues and gets SIGTERM.
With --control, SIGTERM is replaced by SIGKILL 4 s later, which shows that those commits can be saved within the 5 s.
"""
import signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

KEYS = [f"payment:{index}" for index in range(200)]


def check_promise():
    with LocalCluster("--shards", 3) as cluster:
        path = cluster.root + "/backup"
        backup = cluster.start_continuous_backup(path)
        backup.send_signal(signal.SIGSTOP)
        holder, waiter = Connection(cluster.ports[0]), Connection(cluster.ports[0])
        for key in KEYS:
            holder.call_until_success("SET", key, "x" * 100_000)
        time.sleep(1)
        holder.call_until_success("TXN.BEGIN", "GETFORUPDATE", "locked")
        token = waiter.call_until_success("TXN.BEGIN")[0]
        waiter.send_commands(["TXN.COMMIT", token, "SET", "locked", 1, *(part for index in range(20) for part in ("SET", f"other:{index}", 1))])
        time.sleep(0.2)
        if not IS_CONTROL:
            backup.terminate()
        backup.send_signal(signal.SIGCONT)
        if IS_CONTROL:
            time.sleep(4)
            backup.kill()
        backup.wait(30)
        with LocalCluster("--servers", 1, port_offset=100) as target:
            target.run_command("restore", "--connect", target.addresses, path)
            key_count = Connection(target.ports[0]).call_until_success("EXISTS", *KEYS)
        return key_count < len(KEYS), f"the backup has {key_count} of {len(KEYS)} commits; its last line: {backup.read_output().splitlines()[-1]}"


run_script(check_promise)
