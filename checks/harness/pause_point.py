"""Pauses a server at the entry of a method, through the JDK's debugger. The product has no code for it."""

import re
import subprocess
from pathlib import Path
from typing import Self

from checks.harness.java import QUICK_JIT_OPTION
from checks.harness.process_cluster import Server
from checks.harness.script import require_setup, wait_until

DEBUG_PORT_OFFSET = 3


def enable_pause_points(server: Server) -> Server:
    """Takes effect at the server's next start."""
    address = f"127.0.0.1:{server.port + DEBUG_PORT_OFFSET}"
    server.java_options += f" -agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address={address}"
    return server


class PausePoint:
    """Within its with block, the first call of method pauses all Java threads of server. The block's end resumes them.

    method is the qualified name of a method that is not overloaded, or CLASS.<init>.
    """

    def __init__(self, server: Server, method: str) -> None:
        self.server, self.method = server, method
        self.output_path = Path(server.cluster.root, f"debugger-{server.number}.log")

    def __enter__(self) -> Self:
        command = ["jdb", f"-J{QUICK_JIT_OPTION}", "-attach", f"127.0.0.1:{self.server.port + DEBUG_PORT_OFFSET}"]
        with self.output_path.open("w") as output:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=output, text=True)
        print(f"stop in {self.method}", file=self.process.stdin, flush=True)
        self.wait_for_output("(Set|Deferring) breakpoint", 30)
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def wait_until_paused(self, timeout_seconds: float) -> None:
        self.wait_for_output("Breakpoint hit", timeout_seconds)

    def wait_for_output(self, pattern: str, timeout_seconds: float) -> None:
        match = wait_until(lambda: re.search(pattern, self.output_path.read_text()), timeout_seconds, 0.005)
        require_setup(match, f"no '{pattern}' for {self.method} in {timeout_seconds} s: {self.output_path.read_text()}")
