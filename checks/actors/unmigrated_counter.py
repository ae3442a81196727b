"""A stripe's shard resumes from before release 1.0.0 moved its credits. No read may count them twice."""

import os
import time

from checks.harness.process_cluster import ProcessCluster, try_command, wait_for_reply
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.resp import RespError
from checks.harness.script import Result, log_event, require_setup
from checks.harness.slots import find_shard_key


def check_unmigrated_counter() -> Result:
    cluster = ProcessCluster("abcabc", 2, "--no-balancing", "--rebuild-delay-ms=600000")
    new_launcher, cluster.launcher = cluster.launcher, os.environ["VERSION_1_LAUNCHER"]
    with cluster:
        _, base, stripe = cluster.get_status()["shards"]
        require_setup(not {*base["replicas"]} & {*stripe["replicas"]}, "the shards share a server")
        merchant, customer = find_shard_key(base, "merchant"), find_shard_key(stripe, "customer")
        server, total, batch_count_after_striping = cluster[stripe["leader_id"]], 0, 0
        connection, deadline = server.connect(), time.monotonic() + 90
        while batch_count_after_striping < 60:
            require_setup(time.monotonic() < deadline, "the counter was not striped")
            keys = [f"{{{customer}}}:{total + index}" for index in range(100)]
            replies = connection.call_pipeline(["TXN.EXEC", key, "ADD", merchant, 1] for key in keys)
            require_setup(replies == ["OK"] * len(keys), f"credits failed: {set(replies)}")
            total += len(keys)
            batch_count_after_striping += bool(cluster[base["leader_id"]].read_metric("counters_restripes_total"))
        time.sleep(0.5)
        survivor, lost = (cluster[number] for number in stripe["replicas"] if number != server.number)
        survivor.stop()
        require_setup(wait_for_reply(server, 10, "INCRBY", merchant, 1) == total + 1, "the move failed")
        time.sleep(1)
        for member in cluster.list_servers():
            member.stop()
        server.erase_disk()
        lost.erase_disk()
        cluster.launcher = new_launcher
        for member in cluster.list_servers():
            member.start(cluster[base["leader_id"]].address + "," + survivor.address)
        wait_for_listing(cluster, f"shard {stripe['id']}")
        time.sleep(3)
        shard_ids = cluster.run_command("accept-loss")[1].split()[-1]
        log_event(cluster.run_checked("accept-loss", *confirm_loss(cluster, shard_ids)))
        cluster.wait_until_healthy()
        wrong_replies = []
        for _ in range(2):
            connection = server.connect()
            token = connection.call_until_success("TXN.BEGIN", "READONLY")[0]
            commands: list[list[object]] = [
                ["GET", merchant],
                ["INCRBY", merchant, 0],
                ["TXN.SCAN", token, "merchant", 0],
            ]
            commands += [["TXN.BEGIN", "READONLY", "GET", merchant], ["ADD", merchant, -total - 2, "MIN", 0]]
            replies = [connection.call(*command) for command in commands]
            log_event(total + 1, [str(reply)[:80] for reply in replies])
            values = [reply[1] if isinstance(reply, list) else reply for reply in replies]
            values = [value[-1] if isinstance(value, list) and value else value for value in values]
            wrong_replies += [v for v in values if v and not isinstance(v, RespError) and str(v) != str(total + 1)]
            log_event(cluster.run_command("backup", cluster.root / f"backup-{time.monotonic()}"))
            time.sleep(5)
        repair = [
            try_command(server, *text.split()) for text in (f"SET {merchant} 7", f"ADD {merchant} 1", f"GET {merchant}")
        ]
        return wrong_replies or repair != [
            "OK",
            "OK",
            "8",
        ], f"{total + 1} credits; wrong: {wrong_replies}; repair: {repair}"
