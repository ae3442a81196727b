# resources: cpus=1 memory_gb=1.5 seconds=25

"""FEED.READ delivers a backlog of large commits, even if the first ones of all shards exceed its memory.

Each of 32 shards has a commit of 4 MiB, and a reader may hold 96 MiB.
--control writes to four shards.
"""

import json
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script
from checks.harness.slots import SLOT_COUNT, find_key

SHARD_COUNT = 32
TIMEOUT_SECONDS = 60


def run_scenario():
    width = SLOT_COUNT // SHARD_COUNT
    tags = [find_key("tag", index * width, (index + 1) * width) for index in range(4 if IS_CONTROL else SHARD_COUNT)]
    with LocalCluster("--servers", 1, "--shards", SHARD_COUNT, heap_mb=768) as cluster:
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        connection = Connection(cluster.ports[0], TIMEOUT_SECONDS)
        cursor = connection.call_until_success("FEED.READ", "$")[0]
        for tag in tags:
            arguments = (part for index in range(4) for part in (f"{{{tag}}}:{index}", b"v" * 2**20))
            connection.call_until_success("MSET", *arguments)
        first_keys = []
        error_count = 0
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(first_keys) < len(tags) and time.monotonic() < deadline:
            connection.send_command("FEED.READ", cursor, "BLOCK", 5000)
            reply = connection.read_reply()
            if isinstance(reply, RespError):
                error_count += 1
                time.sleep(1)
            else:
                cursor, lines = reply
                first_keys += [min(write["key"] for write in json.loads(line)["writes"]) for line in lines]
        summary = f"{len(first_keys)} of {len(tags)} commits arrived, with {error_count} errors"
        return first_keys != [f"{{{tag}}}:0" for tag in tags], summary


run_script(run_scenario)
