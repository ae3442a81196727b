# resources: cpus=1 memory_gb=2.5 seconds=65 tmpfs

"""A commit that starts after a restart is ordered after every commit that was acknowledged before it.

Six servers hold two shards. Those of one shard are killed, the other commits "debit", and its servers are killed too. Two servers of the
first shard start alone, with wall clocks that are 1 h behind, and get a commit of "shipment". If they refuse it, it is repeated after
the rest have started, with the same clocks. With --control all clocks are right.
It needs libfaketime.
"""
import signal, time

from checks.harness.feed import list_feed_keys, parse_feed
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, connect_when_listening
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

IDLE_SECONDS = 25
PROBE_COUNT = 5
CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else -3600
TAGS = [f"{{t{index}}}" for index in range(8)]


def check_promise():
    with LocalCluster("--servers", 6, "--shards", 2, heap_mb=384) as cluster:
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1d")
        groups = [shard["replicas"] for shard in cluster.get_status()["shards"]][-2:]
        assert not set(groups[0]) & set(groups[1]), f"the shards share a server: {groups}"
        early_indexes = [index for index, server in enumerate(cluster.servers) if server["id"] in groups[0]]
        connection = Connection(cluster.ports[0])
        for tag in TAGS:
            connection.call_until_success("SET", tag + "debit", "unpaid")
        consumer = cluster.start_command("changes", "--connect", cluster.addresses)
        wait_or_fail(lambda: parse_feed(consumer), 60, "a cursor")
        consumer.kill()
        cursor = parse_feed(consumer)[0]["cursor"]

        # Keys that stay readable without the early servers are on the other shard.
        late_indexes = [index for index in range(6) if index not in early_indexes]
        for index in early_indexes:
            cluster.send_signal(index, signal.SIGSTOP)
        readers = [Connection(cluster.ports[late_indexes[0]]) for _ in TAGS]
        for reader, tag in zip(readers, TAGS):
            reader.send_commands(["GET", tag + "debit"])
        replies = [reader.read_reply() for reader in readers]
        for index in early_indexes:
            cluster.send_signal(index, signal.SIGCONT)
        debit_key = TAGS[replies.index("unpaid")] + "debit"
        shipment_key = next(tag for tag, reply in zip(TAGS, replies) if isinstance(reply, RespError)) + "shipment"

        for index in early_indexes:
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(IDLE_SECONDS)
        readers[0].call_until_success("SET", debit_key, "paid")
        debit_time = time.monotonic()
        for index in late_indexes:
            cluster.send_signal(index, signal.SIGKILL)
        time.sleep(1)
        for index in early_indexes[:2]:
            cluster.start_server_with_clock(index, CLOCK_OFFSET_SECONDS)
        connection = connect_when_listening(cluster.ports[early_indexes[0]])

        def commit_shipment():
            connection.call_until_success("SET", shipment_key, "shipped", attempt_count=300)
            return time.monotonic() - debit_time, *connection.call_until_success("TXN.BEGIN", "READONLY", "GET", shipment_key)

        is_served_alone = False
        for _ in range(PROBE_COUNT):
            time.sleep(0.5)
            is_served_alone |= not isinstance(connection.call("SET", shipment_key + "-probe", ""), RespError)
        shipment_result = commit_shipment() if is_served_alone else None
        for index in early_indexes[2:] + late_indexes:
            cluster.start_server_with_clock(index, CLOCK_OFFSET_SECONDS)
        real_seconds, token, shipment = shipment_result or commit_shipment()
        wait_or_fail(lambda: connection.call("TXN.GET", token, shipment_key) and connection.call("GET", debit_key) == "paid", 90, "the other shard")
        debit = connection.call("TXN.GET", token, debit_key)

        consumer = cluster.start_command("changes", "--connect", cluster.addresses, "--from", cursor)
        connection.call_until_success("SET", debit_key + "-end", "")
        wait_or_fail(lambda: debit_key + "-end" in consumer.read_output(), 60, "the feed")
        timestamps = {line["writes"][0]["key"]: line["timestamp"] for line in parse_feed(consumer) if line["type"] == "commit"}
        if not {debit_key, shipment_key} <= timestamps.keys():
            return True, f"the feed has only {timestamps}"
        feed_seconds = (timestamps[shipment_key] - timestamps[debit_key]) / 1e6
        return feed_seconds < 0 or debit == ["unpaid"], (
            f"shipment committed {real_seconds:.1f} s after debit; its timestamp differs by {feed_seconds:+.1f} s, and the feed's order is "
            f"{list_feed_keys(consumer)}; one snapshot read {shipment!r} and {debit!r}")


run_script(check_promise)
