"""Pauses a server at the entry of a method, through the JDK's debugger. The product has no code for it."""

import itertools
import subprocess
from collections.abc import Callable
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
    """Within its with block, a call of method pauses all Java threads of server. The block's end resumes them.

    method is the qualified name of a method that is not overloaded, and whose class the server has loaded.
    """

    def __init__(self, server: Server, method: str) -> None:
        self.server, self.method = server, method
        self.output_path = Path(server.cluster.root, f"debugger-{server.number}.log")

    def __enter__(self) -> Self:
        command = ["jdb", f"-J{QUICK_JIT_OPTION}", "-attach", f"127.0.0.1:{self.server.port + DEBUG_PORT_OFFSET}"]
        with self.output_path.open("w") as output:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=output, text=True)
        print(f"stop in {self.method}", file=self.process.stdin, flush=True)
        self.wait_for_output("Set breakpoint", 30)
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def wait_until_paused(self, timeout_seconds: float, condition: Callable[[], object] = lambda: True) -> None:
        """Resumes the server until condition is true during a pause. timeout_seconds applies to each pause."""
        for pause_count in itertools.count(1):
            self.wait_for_output("Breakpoint hit", timeout_seconds, pause_count)
            if condition():
                return
            print("cont", file=self.process.stdin, flush=True)

    def wait_for_output(self, text: str, timeout_seconds: float, count: int = 1) -> None:
        has_text = wait_until(lambda: self.output_path.read_text().count(text) >= count, timeout_seconds, 0.005)
        require_setup(has_text, f"no '{text}' for {self.method} in {timeout_seconds} s: {self.output_path.read_text()}")
