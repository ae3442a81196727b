"""JVM options, and Java programs that use the client's jars."""

import os
import subprocess
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Self

from checks.harness.script import get_launcher, get_script_directory

# Without the optimizing compiler, a short-lived JVM needs much less CPU time.
QUICK_JIT_OPTION = "-XX:TieredStopAtLevel=1"


def create_environment(
    java_options: str = "-Xmx512m", overrides: Mapping[str, str] | None = None, uses_optimizing_jit: bool = False
) -> dict[str, str]:
    """Returns the environment for a launcher."""
    jit_option = "" if uses_optimizing_jit else QUICK_JIT_OPTION
    return {**os.environ, "PROBEKV_JAVA_OPTS": f"{jit_option} {java_options}", **(overrides or {})}


def get_root_directory(launcher: str | None = None) -> Path:
    return Path(launcher or get_launcher()).resolve().parent.parent


def get_class_path(launcher: str | None = None) -> str:
    root = get_root_directory(launcher)
    return f"{root / ('probekv-cli/target/lib' if (root / 'pom.xml').exists() else 'lib')}/*"


def start_java(
    source_name: str, *arguments: object, heap_mb: int = 256, launcher: str | None = None
) -> subprocess.Popen[str]:
    """Runs a source file of the script's directory with the jars of launcher. Its stdin and stdout are pipes."""
    options = [f"-Xmx{heap_mb}m", QUICK_JIT_OPTION, "-cp", get_class_path(launcher)]
    command = ["java", *options, str(get_script_directory() / source_name), *map(str, arguments)]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)


class JavaProgram:
    """A process of start_java that is killed at the end of its with block, or after 200 s."""

    def __init__(self, source_name: str, *arguments: object, heap_mb: int = 512, launcher: str | None = None) -> None:
        self.process = start_java(source_name, *arguments, heap_mb=heap_mb, launcher=launcher)
        self.watchdog = threading.Timer(200, self.process.kill)
        self.watchdog.daemon = True
        self.watchdog.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.watchdog.cancel()
        self.process.kill()
        self.process.wait()

    def read_until(self, prefix: str) -> str:
        """Prints the output up to the line that starts with prefix, and returns the rest of that line."""
        assert self.process.stdout
        line: str
        for line in self.process.stdout:
            if line.startswith(prefix):
                return line[len(prefix) :].strip()
            print("  " + line.rstrip())
        raise RuntimeError(f"the Java program ended before it printed {prefix}")

    def send_line(self) -> None:
        print(file=self.process.stdin, flush=True)
