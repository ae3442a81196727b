# resources: cpus=3 memory_gb=1.5 seconds=60

"""`accept-loss` of a counter's home shard must keep the credits that committed on a healthy shard alone.

All payments are acknowledged while all servers run. Then one home replica stops, clients read the counter and set it to 0, and the other
two home disks are lost. --control omits the reads, which make the store merge the stripes, and the write, which empties them.
"""
import collections, signal, time

from checks.harness.process_cluster import ProcessCluster, wait_for_reply
from checks.harness.recovery_scenarios import confirm_loss, wait_for_listing
from checks.harness.script import IS_CONTROL, log_event, require_setup, run_script, wait_until
from checks.harness.slots import find_key

OPENING_BALANCE = 1_000_000


def run_scenario():
    with ProcessCluster("abcabc", 2, "--no-balancing", "--rebuild-delay-ms", "600000") as cluster:
        _, home, healthy = cluster.get_status()["shards"]
        require_setup(not set(home["replicas"]) & set(healthy["replicas"]), "the two shards share a server")
        merchant, customer = find_key("merchant", 0, 32768), find_key("customer", 32768, 65536)
        coordinator = cluster[healthy["leader_id"]]
        connection = coordinator.connect()
        require_setup(connection.call("MSET", merchant, 0, customer, OPENING_BALANCE) == "OK", "MSET failed")
        payment_ids = iter(range(10**6))

        def send_payments(duration_seconds):
            replies, deadline = [], time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                replies += connection.call_pipeline([
                    ["TXN.EXEC", f"{{{customer}}}:{next(payment_ids)}", "ADDMIN", customer, -1, 0, "ADD", merchant, 1]
                    for _ in range(40)])
                time.sleep(0.01)
            return dict(collections.Counter(reply.split()[0] for reply in replies))

        def read_credited_amount():
            reply = wait_for_reply(coordinator, 30, "MGET", customer, merchant)
            require_setup(isinstance(reply, list), f"MGET returned {reply}")
            log_event(f"debited {OPENING_BALANCE - int(reply[0])}, credited {reply[1]}")
            return int(reply[1])

        def count_restripes():
            return (cluster[home['leader_id']].read_metric("counters_restripes_total") or 0)

        require_setup(wait_until(lambda: send_payments(1) and count_restripes(), 30, 0), "the counter was not striped")
        log_event(f"payments to the striped counter: {send_payments(4)}")
        time.sleep(2)
        expected_amount = read_credited_amount()
        survivor_id = next(number for number in home["replicas"] if number != home["leader_id"])
        cluster[survivor_id].stop(signal.SIGTERM)
        restripe_count, deadline = count_restripes(), time.monotonic() + 3
        while time.monotonic() < deadline:
            connection.call("GET", customer if IS_CONTROL else merchant)
            time.sleep(0.02)
        log_event(f"restripes since the survivor stopped: {count_restripes() - restripe_count}")
        require_setup(IS_CONTROL or connection.call("SET", merchant, 0) == "OK", "SET failed")
        lost_ids = [number for number in home["replicas"] if number != survivor_id]
        for number in lost_ids:
            cluster[number].erase_disk()
        for number in home["replicas"]:
            cluster[number].start(coordinator.address)
        wait_for_listing(cluster, "shard 1")
        time.sleep(3)
        log_event(cluster.run_checked("accept-loss", *confirm_loss(cluster, cluster.run_command("accept-loss")[1].split()[-1])))
        amount = read_credited_amount()
        log_event(f"payments after accept-loss: {(later_replies := send_payments(5))}")
        increase = read_credited_amount() - amount
        return amount < expected_amount or increase < later_replies.get("OK", 0), (
            f"the merchant had {expected_amount} before any fault, and {amount} after accept-loss; "
            f"{later_replies.get('OK', 0)} later payments added {increase}")


run_script(run_scenario)
