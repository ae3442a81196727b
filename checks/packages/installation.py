"""Builds each client's package, and installs it in another directory together with its tests."""

import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

CLIENT_DIRECTORY = Path(__file__).parents[2] / "clients"


@dataclass(frozen=True)
class Package:
    name: str
    test_command: list[str]
    # It takes the failover timeout in seconds as a further argument.
    bridge_command: list[str]


def install_python_package(directory: Path) -> Package:
    """The running Python must have pip, setuptools and redis-py."""
    source, environment = directory / "source", directory / "environment"
    shutil.copytree(CLIENT_DIRECTORY / "python", source)
    pip_options = ["--quiet", "--no-index", "--disable-pip-version-check"]
    build_command = [sys.executable, "-m", "pip", "wheel", *pip_options, "--no-deps", "--no-build-isolation", "."]
    subprocess.run(build_command, cwd=source, check=True)
    subprocess.run([sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", environment], check=True)
    python = str(environment / "bin/python")
    subprocess.run([python, "-m", "pip", "install", *pip_options, *source.glob("*.whl")], check=True)
    shutil.rmtree(source / "src")
    return Package("Python", [python, f"{source}/tests/test_client.py"], [python, f"{source}/tests/bridge.py"])


def install_node_package(directory: Path) -> Package:
    """`npm install` must have run in clients/node."""
    shutil.copytree(CLIENT_DIRECTORY / "node/test", directory)
    (directory / "package.json").write_text('{"private": true, "type": "module"}')
    pack_command = ["npm", "pack", "--loglevel=error", "--pack-destination", str(directory)]
    subprocess.run(pack_command, cwd=CLIENT_DIRECTORY / "node", check=True)
    install_options = ["--loglevel=error", "--prefer-offline", "--no-package-lock", "--no-audit", "--no-fund"]
    subprocess.run(["npm", "install", *install_options, *directory.glob("*.tgz")], cwd=directory, check=True)
    test_command = ["node", "--test-reporter=spec", f"{directory}/client.test.js"]
    return Package("Node.js", test_command, ["node", f"{directory}/bridge.js"])
