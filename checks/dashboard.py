"""Runs every query of the Grafana dashboard against a Prometheus that scrapes a local cluster.

Prometheus scrapes while the load command runs. That command must commit transactions and send
RESP commands for at least 15 s. A query fails if it has an error or returns no finite value.
"""

import argparse
import json
import math
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from string import Template
from typing import Any

DEFAULT_DASHBOARD = Path(__file__).parents[1] / "deploy/dashboard.json"
SCRAPE_INTERVAL_S = 1
QUERY_TIMEOUT_S = 30
LABEL_QUERY = re.compile(r"label_values\((?P<selector>.+), *(?P<label>\w+)\)")
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class QueryError(Exception):
    pass


@dataclass
class Prometheus:
    address: str
    start_time_s: float

    def fetch_data(self, path: str, parameters: dict[str, str]) -> Any:
        """Queries the time from Prometheus's start until now."""
        query = urllib.parse.urlencode({"start": self.start_time_s, "end": time.time(), **parameters})
        try:
            with HTTP_CLIENT.open(
                f"http://{self.address}/api/v1/{path}?{query}", timeout=QUERY_TIMEOUT_S
            ) as response:
                return json.load(response)["data"]
        except urllib.error.HTTPError as error:
            raise QueryError(error.read().decode()) from error


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextmanager
def start_prometheus(targets: list[str], port: int) -> Iterator[Prometheus]:
    configuration = {
        "global": {"scrape_interval": f"{SCRAPE_INTERVAL_S}s"},
        "scrape_configs": [{"job_name": "probekv", "static_configs": [{"targets": targets}]}],
    }
    address = f"127.0.0.1:{port}"
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "prometheus.yml").write_text(json.dumps(configuration))
        command = [
            "prometheus",
            f"--config.file={directory}/prometheus.yml",
            f"--storage.tsdb.path={directory}/data",
            f"--web.listen-address={address}",
            "--log.level=error",
        ]
        with subprocess.Popen(command) as process:
            try:
                yield Prometheus(address, time.time())
            finally:
                process.kill()


def check_expression(prometheus: Prometheus, expression: str) -> None:
    data = prometheus.fetch_data("query_range", {"query": expression, "step": f"{SCRAPE_INTERVAL_S}s"})
    if not any(math.isfinite(float(value)) for series in data["result"] for _, value in series["values"]):
        raise QueryError("no data")


def resolve_variables(prometheus: Prometheus, dashboard: dict[str, Any]) -> dict[str, str]:
    """Returns the values that Grafana selects at first. Raises QueryError if a variable has none."""
    values_by_name = {"__rate_interval": f"{10 * SCRAPE_INTERVAL_S}s"}
    for variable in dashboard["templating"]["list"]:
        if variable["type"] != "query":
            continue
        match = LABEL_QUERY.fullmatch(Template(variable["query"]).substitute(values_by_name))
        values = match and prometheus.fetch_data(
            f"label/{match['label']}/values", {"match[]": match["selector"]}
        )
        if not values:
            raise QueryError(f"variable {variable['name']} has no values: {variable['query']}")
        values_by_name[variable["name"]] = variable.get("allValue", values[0])
    return values_by_name


def list_queries(parent: dict[str, Any]) -> Iterator[tuple[str, str]]:
    """Yields each panel title and expression, including those of collapsed rows."""
    for panel in parent.get("panels", []):
        yield from ((panel["title"], target["expr"]) for target in panel.get("targets", []))
        yield from list_queries(panel)


def check_dashboard(prometheus: Prometheus, dashboard: dict[str, Any]) -> bool:
    variables = resolve_variables(prometheus, dashboard)
    queries = list(list_queries(dashboard))
    failure_count = 0
    for title, expression in queries:
        try:
            check_expression(prometheus, Template(expression).substitute(variables))
        except QueryError as error:
            failure_count += 1
            print(f"Panel '{title}': {error}: {expression}")
    print(f"Dashboard: {len(queries) - failure_count} of {len(queries)} queries returned data.")
    return len(queries) > 0 and failure_count == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m checks.dashboard", description=__doc__)
    parser.add_argument("--dashboard", type=Path, default=DEFAULT_DASHBOARD)
    parser.add_argument("--port", type=int, default=0, help="Prometheus's port (default: a free one)")
    parser.add_argument("cluster_file", type=Path, help="the cluster.json of a local cluster")
    parser.add_argument("load_command", nargs="+", help="the load command and its arguments, after --")
    arguments = parser.parse_args()
    dashboard = json.loads(arguments.dashboard.read_text())
    targets = [server["http_address"] for server in json.loads(arguments.cluster_file.read_text())["servers"]]
    with start_prometheus(targets, arguments.port or find_free_port()) as prometheus:
        exit_code = subprocess.call(arguments.load_command)
        return exit_code or (0 if check_dashboard(prometheus, dashboard) else 1)


if __name__ == "__main__":
    sys.exit(main())
