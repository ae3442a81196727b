"""Runs redis-py, Jedis and ioredis against a local cluster. examples/check installs the last two."""

import argparse
import asyncio
import json
import sys
from pathlib import Path

from ..report import Report
from .bridge import open_bridge
from .cases import Cases, ClientRule
from .proxy import Address, open_proxy

TIMEOUT_S = 300
DIRECTORY = Path(__file__).parent
JEDIS_CLASSPATH = DIRECTORY.parents[1] / "examples/java/target/dependency/*"
BRIDGE_COMMANDS = {
    "redis-py": [sys.executable, f"{DIRECTORY}/redis_py_bridge.py"],
    "ioredis": ["node", f"{DIRECTORY}/ioredis-bridge.mjs"],
    "Jedis": [
        "java",
        "-XX:TieredStopAtLevel=1",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
        "-cp",
        str(JEDIS_CLASSPATH),
        f"{DIRECTORY}/JedisBridge.java",
    ],
}


def read_servers(cluster_file: Path) -> list[Address]:
    servers = json.loads(cluster_file.read_text())["servers"]
    addresses = [server["resp_address"].rpartition(":") for server in servers]
    return [(host, int(port)) for host, _, port in addresses]


async def check_clients(servers: list[Address]) -> Report:
    report = Report(ClientRule)
    async with (
        asyncio.timeout(TIMEOUT_S),
        open_proxy(servers) as proxy,
        open_bridge("the control client", BRIDGE_COMMANDS["redis-py"]) as control_bridge,
        control_bridge.open_client(proxy.port) as control,
    ):

        async def check_client(name: str) -> None:
            async with open_bridge(name, BRIDGE_COMMANDS[name]) as bridge:
                await Cases(bridge, control, servers, report).run_cases()

        await asyncio.gather(*map(check_client, BRIDGE_COMMANDS))
    return report


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks.clients", description=__doc__)
    parser.add_argument("cluster_file", type=Path, help="the cluster.json of a local cluster")
    report = asyncio.run(check_clients(read_servers(parser.parse_args().cluster_file)))
    print(report.format_text())
    return 0 if report.get_verdict() == "PASS" else 1


if __name__ == "__main__":
    sys.exit(main())
