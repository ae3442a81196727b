# resources: cpus=1 memory_gb=2 seconds=40 tmpfs

"""A feed with a retention of 1 h keeps a commit that is one minute old, whatever the wall clocks say.

All three servers restart, and two of them have a wall clock that is 2 h ahead. With --control all clocks are right.
It needs libfaketime, which changes only the wall clock of those two processes.
"""
import json, signal, subprocess, time

from checks.harness.java import create_environment
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

COMMIT_COUNT = 20


def read_changes(cluster, is_complete, *options):
    """Returns the lines of "probekv changes" until is_complete(lines) or its exit, and its standard error."""
    process = subprocess.Popen(["timeout", "40", cluster.launcher, "changes", "--connect", cluster.addresses, *options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=create_environment())
    lines = []
    for line in process.stdout:
        lines.append(json.loads(line))
        if is_complete(lines):
            break
    process.terminate()
    return lines, process.communicate()[1].strip()


def count_commits(lines):
    return sum(line["type"] == "commit" for line in lines)


def check():
    with LocalCluster() as cluster:
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        cursor = read_changes(cluster, bool)[0][0]["cursor"]
        start_time, connection = time.monotonic(), Connection(cluster.ports[0])
        assert all(connection.call("SET", f"payment:{index}", index) == "OK" for index in range(COMMIT_COUNT))
        for index in range(3):
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(1)
        for index in (0, 1):
            cluster.start_server_with_clock(index, 0 if IS_CONTROL else 7200, heap_mb=512)
        time.sleep(8)
        cluster.start_server_with_clock(2, 0, heap_mb=512)
        time.sleep(20)
        print(cluster.run_command("feed", "--connect", cluster.addresses)[1])
        lines, error = read_changes(cluster, lambda lines: count_commits(lines) == COMMIT_COUNT, "--from", cursor)
        return count_commits(lines) != COMMIT_COUNT, f"the feed has {count_commits(lines)} of {COMMIT_COUNT} commits that are {time.monotonic() - start_time:.0f} s old. {error}"


run_script(check)
