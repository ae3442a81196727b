"""Runs ActorLoad.java, and sends it commands."""

import os
import queue
import re
import subprocess
import threading
from pathlib import Path
from typing import Self

from checks.harness.java import get_class_path
from checks.harness.process_cluster import ProcessCluster
from checks.harness.script import Result, log_event, require_setup, wait_until


class ActorLoad:
    """settings are the program's system properties."""

    def __init__(self, cluster: ProcessCluster, **settings: int) -> None:
        classes = cluster.root / "classes"
        sources = Path(__file__).parent.glob("*.java")
        subprocess.run(["javac", "-d", classes, "-cp", get_class_path(), *sources], check=True)
        command = ["java", "-Xmx3g", "-XX:+UseParallelGC", *(f"-D{name}={value}" for name, value in settings.items())]
        command += ["-cp", f"{classes}{os.pathsep}{get_class_path()}", "ActorLoad", cluster.format_addresses()]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.replies: queue.Queue[str] = queue.Queue()
        threading.Thread(target=self.read_output, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def read_output(self) -> None:
        for line in self.process.stdout or ():
            if line.startswith("DONE "):
                self.replies.put(line[5:].strip())
            else:
                log_event(line.rstrip()[:400])
        self.replies.put("")

    def run_command(self, *words: object) -> str:
        """Returns the counts after the command."""
        print(*words, file=self.process.stdin, flush=True)
        return require_setup(self.replies.get(timeout=400), f"ActorLoad has exited during {words}")

    def get_commit_count(self) -> int:
        match = re.search(r"[{,] ?commits=(\d+)", self.run_command("count"))
        return int(match[1]) if match else 0

    def wait_for_commits(self, commit_count: int, timeout_seconds: float = 90) -> bool:
        target_count = self.get_commit_count() + commit_count
        return wait_until(lambda: self.get_commit_count() >= target_count, timeout_seconds)

    def get_result(self, command: str, *other_reports: object) -> Result:
        report = " ".join(map(str, [self.run_command(command), *other_reports]))
        return "VIOLATION" in report, report
