# resources: cpus=1.5 memory_gb=2 seconds=40 tmpfs

"""`accept-loss` exits with 0 if a server needs 8 s to execute the plan.

Servers 2 and 3 lose their disks, and server 3 is paused when it gets the plan. --control omits the pause.
"""

import time

from checks.harness.pause_point import PausePoint, enable_pause_points
from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.recovery_scenarios import confirm_loss
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script, wait_or_fail

PAUSE_SECONDS = 0 if IS_CONTROL else 8


def check_promise() -> Result:
    with ProcessCluster("abc", 1, "--no-balancing") as cluster:
        require_setup(wait_for_reply(cluster[1], 20, "SET", "key", 1) == "OK", "SET failed")
        for number in (2, 3):
            cluster[number].stop()
        for number in (2, 3):
            cluster[number].erase_disk()
        cluster[2].start()
        enable_pause_points(cluster[3]).start()
        wait_or_fail(lambda: cluster.run_command("accept-loss")[1].count("have lost their disks") == 2, 60, "losses")
        arguments = confirm_loss(cluster, "0,1")
        with PausePoint(cluster[3], "io.probekv.core.loss.PlanExecutor.executePlan") as pause:
            command = cluster.start_command("accept-loss", *arguments, connect=cluster[1].address)
            pause.wait_until_paused(60)
            time.sleep(PAUSE_SECONDS)
        output = command.read_output(90)
        reply = wait_for_reply(cluster[1], 40, "SET", "key", 2)
        return command.returncode != 0 or reply != "OK", f"exit code {command.returncode}, SET {reply}: {output[-200:]}"


run_script(check_promise)
