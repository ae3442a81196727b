# resources: cpus=1 memory_gb=2.5 seconds=50 tmpfs

"""The feed orders a commit after every commit that was acknowledged before a restart, also with one damaged file.

One of six servers is cut off while the others restart with later wall clocks. They commit, and stop. One of them starts
beside the first with a zeroed `clock` file, and the two commit on their shard. --control leaves the file intact.
"""

from checks.actors.feed_order import check_feed_order
from checks.harness.script import IS_CONTROL, run_script

FAULT_NAME = "isolate_survivor" if IS_CONTROL else "isolate_survivor_and_damage_clock_file"

run_script(lambda: check_feed_order(duration_seconds=0, seed=1, fault_names=FAULT_NAME))
