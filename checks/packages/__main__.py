"""Usage: python3 -m checks.packages LAUNCHER BASE_PORT [--no-faults]"""

import asyncio
import os
import shlex
import subprocess
import sys
import tempfile
from contextlib import AsyncExitStack
from pathlib import Path

from checks.clients.bridge import Bridge, open_bridge
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import log_event

from .faults import check_drops, check_server_faults
from .installation import Package, install_node_package, install_python_package
from .scripted import check_retry_rules, check_routing

TIMEOUT_SECONDS = 600
DEFAULT_FAILOVER_SECONDS = 1
# For checks in which no server is unresponsive, so that a slow machine causes no failover.
LONG_FAILOVER_SECONDS = 60


async def open_bridges(stack: AsyncExitStack, packages: list[Package], failover_seconds: int) -> list[Bridge]:
    return [
        await stack.enter_async_context(open_bridge(package.name, [*package.bridge_command, str(failover_seconds)]))
        for package in packages
    ]


async def check_scripted_servers(packages: list[Package]) -> None:
    async with asyncio.timeout(TIMEOUT_SECONDS), AsyncExitStack() as stack:
        for bridge in await open_bridges(stack, packages, LONG_FAILOVER_SECONDS):
            await check_retry_rules(bridge)
            await check_routing(bridge)
            log_event(f"{bridge.name} follows the retry rules and routes to leaders")


def run_package_tests(packages: list[Package]) -> None:
    with LocalCluster("--servers", 1, uses_tls=True, port_offset=40) as cluster:
        users = f"{cluster.certificate_directory}/users"
        admin_options = ["--connect", cluster.addresses, "--tls-dir", f"{users}/admin"]
        cluster.run_command("feed", *admin_options, "--retention", "1h")
        cluster.run_command("certs", "create", "--dir", f"{cluster.root}/other", "--hosts", "127.0.0.1")
        script = Path(cluster.root, "create-snapshot")
        command = shlex.join([cluster.launcher, "snapshot", "create", *admin_options])
        script.write_text(f'#!/bin/sh\nPROBEKV_JAVA_OPTS=-XX:TieredStopAtLevel=1 exec {command} --name "$1"\n')
        script.chmod(0o755)
        environment = os.environ | {
            "PROBEKV_RESP_ADDRESS": f"127.0.0.1:{cluster.ports[0]}",
            "PROBEKV_USERS": users,
            "PROBEKV_OTHER_CA": f"{cluster.root}/other/authority/ca.crt",
            "PROBEKV_CREATE_SNAPSHOT": str(script),
        }
        for package in packages:
            subprocess.run(package.test_command, env=environment, check=True, timeout=TIMEOUT_SECONDS)
            log_event(f"{package.name} passed its tests")


async def check_faults(packages: list[Package], cluster: LocalCluster) -> None:
    async with asyncio.timeout(TIMEOUT_SECONDS), AsyncExitStack() as stack:
        for bridge in await open_bridges(stack, packages, LONG_FAILOVER_SECONDS):
            log_event(f"{bridge.name} passed the audit of {await check_drops(bridge, cluster.ports)} drops")
        summary = await check_server_faults(await open_bridges(stack, packages, DEFAULT_FAILOVER_SECONDS), cluster)
        log_event(f"Both passed the audit of a kill and a pause: {summary}")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="probekv-packages-") as directory:
        packages = [install_python_package(Path(directory, "python")), install_node_package(Path(directory, "node"))]
        log_event("Installed both packages")
        asyncio.run(check_scripted_servers(packages))
        run_package_tests(packages)
        if "--no-faults" not in sys.argv:
            with LocalCluster("--servers", 3, "--shards", 6) as cluster:
                asyncio.run(check_faults(packages, cluster))


if __name__ == "__main__":
    main()
