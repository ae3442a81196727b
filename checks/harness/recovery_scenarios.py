"""Steps that several scripts of checks/bugs/recovery share."""

import collections
import os
import shutil
import signal
import threading
import time

from checks.harness.process_cluster import ProcessCluster, Server, try_command, wait_for_reply, write_keys
from checks.harness.script import IS_CONTROL, Result, log_event, require_setup, wait_until


def wait_for_listing(cluster: ProcessCluster, text: str, timeout_seconds: float = 40) -> str:
    """Returns the output of `accept-loss` once it contains text, or its last output after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while text not in (output := cluster.run_command("accept-loss")[1]) and time.monotonic() < deadline:
        time.sleep(1)
    return output


def count_log_lines(server: Server, text: str) -> int:
    return server.read_log().count(text)


def count_moves(cluster: ProcessCluster, group_id: int) -> int:
    return sum(count_log_lines(server, f"Moving group {group_id} ") for server in cluster.servers.values())


def grow_to_three_voters(cluster: ProcessCluster, crash_delay_seconds: float) -> None:
    """Joins server 3, and kills server 2 crash_delay_seconds after the leader of shard 1 appends the promotion."""
    if cluster.get_status()["shards"][1]["leader_id"] != 1:
        cluster[2].stop(signal.SIGTERM)
        cluster[2].start().wait_until_ready()
    require_setup(cluster.get_status()["shards"][1]["leader_id"] == 1, "server 1 does not lead shard 1")
    cluster.create_server("c").start()
    require_setup(
        wait_until(lambda: count_log_lines(cluster[1], "promotes learner 3 of group 1"), 60, 0.002),
        "server 1 did not promote server 3",
    )
    time.sleep(crash_delay_seconds)
    cluster[2].stop()
    require_setup(
        wait_until(lambda: len(cluster.get_status()["shards"][1]["replicas"]) == 3, 20), "server 3 was not promoted"
    )


def restore_volume_from_before_growth(cluster: ProcessCluster) -> None:
    """Grows one server with the keys "old" to three with the keys "current", and stops the first on its old volume.

    Renaming the directory emulates an image, because its files keep their change times.
    """
    first, image = cluster[1], cluster.root / "image"
    write_keys(first, "old")
    first.stop(signal.SIGTERM)
    first.data_directory.rename(image)
    shutil.copytree(image, first.data_directory)
    first.start().wait_until_ready()
    for zone in "bc":
        cluster.join_server(zone)
    require_setup(
        wait_until(lambda: all(len(shard["replicas"]) == 3 for shard in cluster.get_status()["shards"]), 60),
        "the groups did not get three voters",
    )
    write_keys(first, "current")
    first.erase_disk()
    first.delete_sync_counter()
    image.rename(first.data_directory)


def write_padding(server: Server, key: str) -> None:
    """Makes a snapshot of the shard of key last long enough to be interrupted."""
    for index in range(80):
        wait_for_reply(server, 10, "SET", f"padding:{index}:{{{key}}}", os.urandom(1_000_000))


def interrupt_move(cluster: ProcessCluster, group_id: int, sender: Server, receiver: Server) -> None:
    """Kills receiver during its first snapshot of group_id, and restarts it once it is no longer a learner."""
    cluster.run_checked("drain", "--cancel", "--server", receiver.number)
    if IS_CONTROL:
        receiver.stop()
    else:
        recovery_text = f"has recovered group {group_id} "
        move_count, recovery_count = count_moves(cluster, group_id), count_log_lines(receiver, recovery_text)
        drain_process = cluster.start_command("drain", "--server", sender.number, "--timeout-seconds", 0)
        require_setup(wait_until(lambda: count_moves(cluster, group_id) > move_count, 30, 0.005), "no move has started")
        time.sleep(0.22)
        receiver.stop()
        require_setup(count_log_lines(receiver, recovery_text) == recovery_count, "the snapshot ended too early")
        drain_process.wait(30)
        cluster.run_checked("drain", "--cancel", "--server", sender.number)
    time.sleep(8)
    receiver.start().wait_until_ready()
    cluster.wait_until_healthy()


def audit_all_servers(cluster: ProcessCluster, stale_key: str) -> Result:
    """Reads stale_key and writes new keys of its shard through every server for 32 s."""
    stale_read_times: list[float] = []
    acknowledged_keys: list[str] = []
    time.sleep(8)  # A reply of the real leader would replace a coordinator's presumed leader.
    deadline = time.monotonic() + 32

    def run_client(number: int, client_index: int) -> None:
        for index in range(2000):
            if time.monotonic() >= deadline:
                return
            key = f"server-{number}:{client_index}:{index}:{{{stale_key}}}"
            if client_index == 0:
                if try_command(cluster[number], "GET", stale_key) == "old":
                    stale_read_times.append(time.monotonic())
            elif try_command(cluster[number], "SET", key, "value") == "OK":
                acknowledged_keys.append(key)
            time.sleep(0.02)

    clients = [
        threading.Thread(target=run_client, args=(number, index)) for number in cluster.servers for index in range(4)
    ]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    log_event(cluster.run_command("status")[1].splitlines()[0])
    values = wait_for_reply(cluster[4], 20, "MGET", *acknowledged_keys)
    require_setup(isinstance(values, list), f"MGET returned {values}")
    missing = collections.Counter(
        key.split(":")[0] for key, value in zip(acknowledged_keys, values, strict=True) if value is None
    )
    stale_seconds = max(stale_read_times, default=0) - min(stale_read_times, default=0)
    return bool(missing or stale_read_times), (
        f"{sum(missing.values())} of {len(acknowledged_keys)} acknowledged keys are missing {dict(missing)}; "
        f"{len(stale_read_times)} stale reads in {stale_seconds:.0f} s"
    )
