# resources: cpus=1 memory_gb=1.5 seconds=25

"""`backup --continuous` resumes with the same command, also while a `restore --prefix` is unfinished.

A running backup records such a restore and continues, which is the control. Here it is killed and started again.
"""
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"session:{index}" for index in range(2000)]


def check_promise():
    with LocalCluster("--servers", 1) as cluster:
        path, connection = cluster.root + "/continuous", Connection(cluster.ports[0])
        connection.call_until_success("MSET", *(part for key in KEYS for part in (key, "valid")))
        cluster.run_command("backup", "--connect", cluster.addresses, cluster.root + "/file")
        connection.call_until_success("DEL", *KEYS)
        backup = cluster.start_continuous_backup(path)
        restore = cluster.start_command("restore", "--connect", cluster.addresses, cluster.root + "/file", "--prefix", "session:", "--threads", 1)
        restore.kill_when(lambda: any(connection.call_until_success("MGET", *KEYS)), "the first restored key")
        if not IS_CONTROL:
            backup.kill()
            backup.wait()
            backup = cluster.start_command("backup", "--connect", cluster.addresses, "--continuous", path)
        report_count = backup.read_output().count("restorable from")
        wait_or_fail(lambda: backup.poll() is not None or backup.read_output().count("restorable from") > report_count, 60, "the backup's report")
        return backup.poll() is not None, f"exit code {backup.poll()}: {backup.read_output().splitlines()[-1]}"


run_script(check_promise)
