# resources: cpus=3 memory_gb=4 seconds=55

"""`accept-loss` of a counter's home shard must keep the payments that committed on healthy shards alone.

LAUNCHER_1_1 founds the cluster, and every server is upgraded. --control also runs `upgrade finalize`.
"""

import collections
import os
import subprocess
import time

from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script
from checks.harness.slots import find_key

OPENING_BALANCE = 1_000_000


def run_scenario():
    cluster = ProcessCluster("abcabc", 2, "--no-balancing", "--rebuild-delay-ms", "600000")
    new_launcher, cluster.launcher = cluster.launcher, os.environ["LAUNCHER_1_1"]
    with cluster:
        cluster.launcher = new_launcher
        for server in cluster.servers.values():
            server.stop()
            server.start()
        for server in cluster.servers.values():
            server.wait_until_ready()
        cluster.wait_until_healthy()
        if IS_CONTROL:
            subprocess.run([new_launcher, "upgrade", "finalize", "--connect", cluster.format_addresses()], check=True)
        placement, home, healthy = cluster.get_status()["shards"]
        log_event([(shard["id"], shard["replicas"]) for shard in (placement, home, healthy)])
        require_setup(not set(home["replicas"]) & set(healthy["replicas"]), "the two shards share a server")
        merchant, customer = find_key("merchant", 0, 32768), find_key("customer", 32768, 65536)
        coordinator = cluster[healthy["leader_id"]]
        connection = coordinator.connect()
        require_setup(connection.call("MSET", merchant, 0, customer, OPENING_BALANCE) == "OK", "MSET failed")
        payment_ids = iter(range(10**6))

        def send_payments(duration_seconds):
            replies, deadline = [], time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                replies += connection.call_pipeline(
                    [
                        [
                            "TXN.EXEC",
                            f"{{{customer}}}:{next(payment_ids)}",
                            "ADDMIN",
                            customer,
                            -1,
                            0,
                            "ADD",
                            merchant,
                            1,
                        ]
                        for _ in range(20)
                    ]
                )
                time.sleep(0.02)
            return dict(collections.Counter(reply.split()[0] for reply in replies))

        def read_balances():
            reply = wait_for_reply(coordinator, 30, "MGET", customer, merchant)
            require_setup(isinstance(reply, list), f"MGET returned {reply}")
            log_event(f"debited {OPENING_BALANCE - int(reply[0])}, credited {reply[1]}")
            return OPENING_BALANCE - int(reply[0]), int(reply[1])

        survivor_id = next(number for number in home["replicas"] if number != home["leader_id"])
        time.sleep(1)
        cluster[survivor_id].stop()
        log_event(f"payments until the counter is striped: {send_payments(12)}")
        require_setup(cluster[home["leader_id"]].read_metric("counters_restripes_total"), "the counter was not striped")
        cluster[survivor_id].stop()
        lost_ids = [number for number in home["replicas"] if number != survivor_id]
        send_payments(0.5)
        for number in lost_ids:
            cluster[number].stop()
        outage_replies = send_payments(0.4)
        log_event(f"payments while no replica of the home shard runs: {outage_replies}")
        for number in lost_ids:
            cluster[number].erase_disk()
        for number in home["replicas"]:
            cluster[number].start(coordinator.address)
        wait_for_listing(cluster, "shard 1")
        time.sleep(3)
        log_event(
            cluster.run_checked(
                "accept-loss", *confirm_loss(cluster, cluster.run_command("accept-loss")[1].split()[-1])
            )
        )
        read_balances()
        log_event(f"payments after accept-loss: {(later_replies := send_payments(8))}")
        debited, credited = read_balances()
        minimum = outage_replies.get("OK", 0) + later_replies.get("OK", 0)
        return credited < minimum, (
            f"the customer paid {debited}, and the merchant has {credited}; {minimum} payments were "
            f"acknowledged after the lost disks had stopped"
        )


run_script(run_scenario)
