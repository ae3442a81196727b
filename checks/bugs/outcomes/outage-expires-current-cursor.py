# resources: cpus=1 memory_gb=2 seconds=40 tmpfs

"""A consumer that runs throughout an outage gets every commit.

All servers are killed just after 30 commits, and restart 25 s later. The retention is 20 s, or with --control 1 h.
With --quorum only two of the three servers are killed.
"""
import os, signal, sys, time

from checks.harness.feed import list_feed_keys, parse_feed
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

KEYS = [f"payment:{index}" for index in range(30)]


def check_promise():
    with LocalCluster("--shards", 3) as cluster:
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h" if IS_CONTROL else "20s")
        consumer = cluster.start_command("changes", "--connect", cluster.addresses)
        wait_or_fail(lambda: parse_feed(consumer), 60, "a cursor")
        connection, process_ids = Connection(cluster.ports[0]), [server["pid"] for server in cluster.servers]
        assert all(connection.call("SET", key, 1) == "OK" for key in KEYS)
        for process_id in process_ids[1:] if "--quorum" in sys.argv else process_ids:
            os.kill(process_id, signal.SIGKILL)
        time.sleep(25)
        cluster.start_servers()
        assert Connection(cluster.ports[0]).call_until_success("EXISTS", *KEYS) == len(KEYS)
        time.sleep(6)
        missing_count = len(set(KEYS) - set(list_feed_keys(consumer)))
        return missing_count > 0, (f"the feed lacks {missing_count} of {len(KEYS)} commits; exit code {consumer.poll()}; "
                                   f"last line: {consumer.read_output().splitlines()[-1]}")


run_script(check_promise)
