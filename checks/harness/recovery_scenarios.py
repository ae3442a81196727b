"""Steps that several scripts of checks/bugs/recovery share."""

import collections
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from checks.harness.java import JavaProgram
from checks.harness.process_cluster import ProcessCluster, Server, has_keys, try_command, wait_for_reply
from checks.harness.script import IS_CONTROL, Result, log_event, require_setup, wait_until


def wait_for_listing(cluster: ProcessCluster, text: str, timeout_seconds: float = 40) -> str:
    """Returns the output of `accept-loss` once it contains text, or its last output after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while text not in (output := cluster.run_command("accept-loss")[1]) and time.monotonic() < deadline:
        time.sleep(1)
    return output


def confirm_loss(cluster: ProcessCluster, shard_ids: str, connect: str | None = None) -> list[str]:
    """Returns the arguments with which `accept-loss` accepts the current loss of the comma-separated shard_ids."""
    listing = cluster.run_command("accept-loss", "--shards", shard_ids, connect=connect)[1]
    return listing.partition("repeat the command with ")[2].split() or ["--shards", shard_ids]


def count_log_lines(server: Server, text: str) -> int:
    return server.read_log().count(text)


def count_moves(cluster: ProcessCluster, group_id: int) -> int:
    return sum(count_log_lines(server, f"Moving group {group_id} ") for server in cluster.servers.values())


def create_old_cluster(zones: str, *server_options: object) -> ProcessCluster:
    """Returns a cluster of one shard that starts on the previous release, which can grow from one or two servers."""
    cluster = ProcessCluster(zones, 1, "--no-balancing", *server_options)
    cluster.launcher = os.environ["LAUNCHER_1_1"]
    return cluster


def join_without_replicas(cluster: ProcessCluster, zone: str) -> Server:
    """Returns a stopped server that has joined, and whose reports have never reached server 1."""
    server = cluster.create_server(zone)
    server.block_peers([1])
    server.start()
    require_setup(wait_until(lambda: count_log_lines(server, "Running as server"), 40), "the server did not join")
    server.stop()
    server.block_peers([])
    return server


def migrate_keys(source: ProcessCluster, value: str) -> bool:
    """Returns whether a backup of source gives a new cluster of three servers the keys with value."""
    backup_file = source.root / "cluster.backup"
    source.run_checked("backup", backup_file)
    for server in source.list_servers():
        server.stop()
    with ProcessCluster("abc", 3, port_offset=100) as target:
        target.run_checked("restore", backup_file)
        return has_keys(target[2], value)


def write_padding(server: Server, key: str) -> None:
    """Makes a snapshot of the shard of key last long enough to be interrupted."""
    for index in range(80):
        wait_for_reply(server, 10, "SET", f"padding:{index}:{{{key}}}", os.urandom(1_000_000))


@contextmanager
def drain_temporarily(cluster: ProcessCluster, server: Server, connect: str | None = None) -> Iterator[None]:
    """Starts a drain of the active server, and cancels it at the end of the with block.

    Placement selects another receiver about 3 s after a move's receiver is killed. `drain --cancel` can take longer to
    start on a loaded machine, so a JVM that is already running sends its request.
    """
    with JavaProgram("CancelDrain.java", server.address, server.number, heap_mb=128) as cancel_program:
        cancel_program.read_until("READY")
        drain_process = cluster.start_command(
            "drain", "--server", server.number, "--timeout-seconds", 0, connect=connect
        )
        yield
        cancel_program.send_line()
        cancel_program.read_until("CANCELLED")
        drain_process.wait(30)
    # The drain command may have repeated its request after the first cancellation.
    cluster.run_checked("drain", "--cancel", "--server", server.number, connect=connect)


def interrupt_move(cluster: ProcessCluster, group_id: int, sender: Server, receiver: Server) -> None:
    """Kills receiver during its first snapshot of group_id, and restarts it once it is no longer a learner."""
    cluster.run_checked("drain", "--cancel", "--server", receiver.number)
    if IS_CONTROL:
        receiver.stop()
    else:
        recovery_text = f"has recovered group {group_id} "
        move_count, recovery_count = count_moves(cluster, group_id), count_log_lines(receiver, recovery_text)
        with drain_temporarily(cluster, sender):
            has_started = wait_until(lambda: count_moves(cluster, group_id) > move_count, 30, 0.005)
            require_setup(has_started, "no move has started")
            time.sleep(0.22)
            receiver.stop()
        require_setup(count_log_lines(receiver, recovery_text) == recovery_count, "the snapshot ended too early")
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
