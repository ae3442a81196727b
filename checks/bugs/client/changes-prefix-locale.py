# resources: cpus=1 memory_gb=2 seconds=30 tmpfs

"""`changes --prefix` with a non-ASCII prefix must print the matching commits, or else fail."""
import json, subprocess, threading

from checks.harness.java import create_environment
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script

PREFIX = "{m\u00fc\u015fteri:"
COMMIT_COUNT = 20


def check():
    with LocalCluster() as cluster:
        cursor = json.loads(cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h", "--json")[1])["oldest_cursor"]
        connection = Connection(cluster.ports[0])
        for index in range(COMMIT_COUNT):
            assert connection.call("SET", f"{PREFIX}{index}}}:balance".encode(), 100) == "OK"
        # cron, and containers of most base images, set no locale.
        environment = {name: value for name, value in create_environment().items()
                       if not name.startswith(("LANG", "LC_"))}
        if IS_CONTROL:
            environment["LANG"] = "C.UTF-8"
        process = subprocess.Popen([cluster.launcher, "changes", "--connect", cluster.addresses, "--from", cursor,
                                    "--prefix", PREFIX.encode()], env=environment, stdout=subprocess.PIPE)
        watchdog = threading.Timer(60, process.kill)
        watchdog.start()
        counts = {"commit": 0, "resolved": 0}
        try:
            for line in process.stdout:
                counts[json.loads(line)["type"]] += 1
                if counts["resolved"] == 4:
                    break
        finally:
            watchdog.cancel()
            process.kill()
            process.wait()
        return counts["resolved"] == 4 and counts["commit"] != COMMIT_COUNT, (
            f"changes printed {counts['commit']} of {COMMIT_COUNT} matching commits, and {counts['resolved']} later cursors")


run_script(check)
