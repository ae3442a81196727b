# resources: cpus=1 memory_gb=2 seconds=25 tmpfs

"""Connections leaked on all three ports must leave descriptors for a server's files, peers and operators.

Server 1 has RLIMIT_NOFILE 512, and gets 600 idle connections on each port. With --control it gets 10.
"""

import os
import resource
import socket
from contextlib import ExitStack, suppress

from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import IS_CONTROL, run_script, wait_until

DESCRIPTOR_LIMIT, MIN_FREE_COUNT = 512, 64
LEAKED_COUNT = 10 if IS_CONTROL else 600


def check_case() -> tuple[bool, str]:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ProcessCluster("abc", 3) as cluster, ExitStack() as sockets:
        server, launcher = cluster[1], cluster.launcher
        wrapper = cluster.root / "limited-launcher"
        wrapper.write_text(f'#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT}\nexec "{launcher}" "$@"\n')
        wrapper.chmod(0o700)
        server.stop()
        cluster.launcher = str(wrapper)
        server.start().wait_until_ready()
        cluster.launcher = launcher
        connection = server.connect()
        connection.call("PING")
        for port in (server.port + 1, server.port + 2, server.port):
            with suppress(OSError):
                for _ in range(LEAKED_COUNT):
                    sockets.enter_context(socket.create_connection(("127.0.0.1", port), 5))

        cluster[2].stop()
        cluster[2].start()
        if not wait_until(lambda: server.is_ready() and cluster.run_command("status", "--check")[0] == 0, 60):
            return True, f"the cluster is not healthy; /ready of server 1: {server.fetch_page('/ready')}"
        assert server.process
        open_count = len(os.listdir(f"/proc/{server.process.pid}/fd"))
        is_written = wait_until(lambda: connection.call("SET", "key", 1) == "OK", 30)
        return open_count > DESCRIPTOR_LIMIT - MIN_FREE_COUNT or not is_written, (
            f"server 1 has {open_count} of {DESCRIPTOR_LIMIT} descriptors open; a write succeeded: {is_written}"
        )


run_script(check_case)
