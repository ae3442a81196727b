# resources: cpus=1 memory_gb=1.5 seconds=30 tmpfs

"""`trust-disk` must refuse a log whose last commit was zeroed after `kill -9`, if its only other copy is down.

Deleting the sync counter emulates the reboot. --control leaves the segment intact, and the commit must be readable.
"""

import os

from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script, wait_until


def check() -> Result:
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        cluster[3].stop()
        require_setup(wait_for_reply(cluster[1], 20, "SET", "key", "before") == "OK", "the first SET failed")
        value = os.urandom(32).hex()
        require_setup(wait_for_reply(cluster[1], 20, "SET", "key", value) == "OK", "the second SET failed")
        cluster[2].stop()
        cluster[1].stop()
        cluster[2].delete_sync_counter()
        segment = max((cluster[2].data_directory / "state" / "log").glob("*.log"))
        content = segment.read_bytes()
        offset = content.find(value.encode())
        require_setup(offset >= 0, f"{segment.name} does not contain the value")
        if not IS_CONTROL:
            segment.write_bytes(content[:offset].ljust(len(content), b"\0"))
        cluster[2].start()
        cluster[3].start()
        require_setup(wait_until(lambda: "shard 1" in cluster[2].fetch_page("/ready")[1], 60), "server 2 did not start")

        exit_code, output = cluster.run_command("trust-disk", "--server", 2)
        reply = wait_for_reply(cluster[3], 10, "GET", "key")
        is_correct = reply == value if IS_CONTROL else exit_code != 0 and reply != "before"
        return not is_correct, f"trust-disk exited with {exit_code}: {output.strip()}; GET returned {reply}"


run_script(check)
