# resources: cpus=3 memory_gb=2 seconds=35

"""A snapshot to a server of the previous release must survive a reset connection, as it does within one release.

Server 3 restarts with an empty disk on LAUNCHER_1_1, in an unfinalized cluster whose other servers run LAUNCHER.
Proxies close each connection after RESET_BYTES. --control restarts server 3 on LAUNCHER.
"""

import os
import shutil
import signal
import socket
import threading
import time
from contextlib import suppress

from checks.harness.process_cluster import ManualCluster
from checks.harness.script import IS_CONTROL, MIB, SetupError, run_script, wait_until

DATA_BYTES = 60 * MIB
RESET_BYTES = 40 * MIB
REPAIR_TIMEOUT_SECONDS = 45
PROXY_PORT_OFFSET = 5
resets_enabled, reset_times = threading.Event(), []


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_stream(source, target):
    byte_count = 0
    try:
        while data := source.recv(64 << 10):
            byte_count += len(data) * resets_enabled.is_set()
            if byte_count > RESET_BYTES:
                reset_times.append(time.monotonic())
                break
            target.sendall(data)
    except OSError:
        pass
    for end in source, target:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def run_proxy(server):
    listener = socket.create_server(("127.0.0.1", server.port + PROXY_PORT_OFFSET))
    while True:
        client = listener.accept()[0]
        try:
            upstream = socket.create_connection(("127.0.0.1", server.port))
        except OSError:
            client.close()
            continue
        for end in client, upstream:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        start_thread(copy_stream, client, upstream)
        start_thread(copy_stream, upstream, client)


def main():
    with ManualCluster(3) as cluster:
        first, second, rebuilt = cluster.list_servers()
        new_launcher, cluster.launcher = cluster.launcher, os.environ["LAUNCHER_1_1"]
        for server in cluster.list_servers():
            server.address = f"127.0.0.1:{server.port + PROXY_PORT_OFFSET}"
            start_thread(run_proxy, server)
        cluster.initialize("--shards", 1)
        connection = first.connect()
        for batch in range(DATA_BYTES // (64 * 2048)):
            connection.call_until_deadline(
                "MSET", *(part for index in range(64) for part in (f"row:{batch}:{index}", os.urandom(2048)))
            )
        cluster.launcher = new_launcher
        for server in first, second:
            server.stop(signal.SIGTERM)
            server.start()
            if not cluster.wait_until_ready(60):
                raise SetupError(f"server {server.number} is not ready after its upgrade")

        rebuilt.stop()
        shutil.rmtree(rebuilt.data_directory)
        resets_enabled.set()
        cluster.launcher = new_launcher if IS_CONTROL else os.environ["LAUNCHER_1_1"]
        rebuilt.start()
        start_time = time.monotonic()
        is_repaired = wait_until(lambda: "has recovered group 1 " in rebuilt.read_log(), REPAIR_TIMEOUT_SECONDS)
        abandoned_count = sum(server.read_log().count("abandons a snapshot") for server in (first, second))
        return not is_repaired, (
            f"server 3 is {'' if is_repaired else 'not '}repaired after {time.monotonic() - start_time:.0f} s, "
            f"{len(reset_times)} resets and {abandoned_count} abandoned snapshots"
        )


run_script(main)
