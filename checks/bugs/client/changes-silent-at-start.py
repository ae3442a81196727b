# resources: cpus=1 memory_gb=2 seconds=50 tmpfs

"""While the cluster is unavailable, at the start too, `changes` must say so every 10 s."""
import json, signal, subprocess, threading, time

from checks.harness.java import create_environment
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script

OBSERVED_SECONDS = 45
MAX_SILENCE_SECONDS = 25


def check():
    with LocalCluster() as cluster:
        cursor = json.loads(cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h", "--json")[1])["oldest_cursor"]
        for index in (1, 2):
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(2)
        process = subprocess.Popen([cluster.launcher, "changes", "--connect", cluster.addresses, *(["--from", cursor] * IS_CONTROL)],
                                   env=create_environment(), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        start_time = time.monotonic()
        threading.Timer(OBSERVED_SECONDS, process.kill).start()
        warning_seconds = [round(time.monotonic() - start_time) for _ in process.stderr]
        process.wait()
        bounds = [0, *warning_seconds, OBSERVED_SECONDS]
        return max(end - start for start, end in zip(bounds, bounds[1:])) > MAX_SILENCE_SECONDS, (
            f"in {OBSERVED_SECONDS} s, changes warned at {warning_seconds} s")


run_script(check)
