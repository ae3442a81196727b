# resources: cpus=1 memory_gb=2.5 seconds=60 tmpfs

"""The first line of `status` must not count shards that await the cluster's time as available.

All six servers are killed, and four restart. --control kills only the other two, so no shard awaits the time.
"""
import re, signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--servers", 6, "--shards", 8, heap_mb=300) as cluster:
        time.sleep(2)
        for index in range(4 if IS_CONTROL else 0, 6):
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(1)
        for index in range(0 if IS_CONTROL else 4):
            cluster.start_server(index)
        time.sleep(5)
        first_line = cluster.run_command("status", "--connect", cluster.addresses, check=False)[1].splitlines()[0]
        reported_count = int(re.search(r"(\d+) of \d+ shards available", first_line)[1])
        available_count = sum(shard["id"] != 0 and shard["state"] != "UNAVAILABLE" for shard in cluster.get_status()["shards"])
        connection = Connection(cluster.ports[0])
        outcomes = [get_outcome(connection.call("SET", f"key:{index}", 1)) for index in range(8)]
        return reported_count != available_count, f"'{first_line}', but the list has {available_count}; SETs: {outcomes}"


run_script(check)
