"""Lints and renders the Helm chart, and runs its containers as processes on loopback.

Usage: python3 -m checks.chart ARCHIVE PORT

The image is the files that the Dockerfile copies from the archive. Each pod has a loopback address, which the JVMs
resolve through a hosts file, and each volume is a directory. Nothing here checks what Kubernetes itself does.
"""

import json
import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import yaml
from probekv import Client, Credentials, Operations

from checks.harness.pages import fetch_page
from checks.harness.script import log_event, wait_or_fail

RELEASE, NAMESPACE = "wallet", "payments"
TIMEOUT_SECONDS = 180


@dataclass(frozen=True)
class Environment:
    """What a Kubernetes cluster provides. memory_directory is on tmpfs."""

    directory: Path
    memory_directory: Path
    processes: ExitStack

    def get_java_options(self) -> str:
        return f"-XX:TieredStopAtLevel=1 -Xmx384m -Djdk.net.hosts.file={self.directory}/hosts"

    def run_command(self, *arguments: str) -> None:
        variables = os.environ | {"PROBEKV_JAVA_OPTS": self.get_java_options()}
        launcher = f"{self.directory}/image/opt/probekv/bin/probekv"
        subprocess.run([launcher, *arguments], env=variables, check=True, timeout=TIMEOUT_SECONDS)


class Pod:
    def __init__(self, environment: Environment, name: str, workload: Any, ip_address: str) -> None:
        self.name, self.ip_address = name, ip_address
        self._environment = environment
        spec = workload["spec"]["template"]["spec"]
        [self._container] = spec["containers"]
        claims = workload["spec"].get("volumeClaimTemplates", [])
        self._paths = {claim["metadata"]["name"]: environment.directory / "claims" / name for claim in claims}
        self._ephemeral_paths: list[Path] = []
        for volume in spec["volumes"]:
            if "secret" in volume:
                self._paths[volume["name"]] = environment.directory / "secrets" / volume["secret"]["secretName"]
            else:
                parent = environment.memory_directory if volume["emptyDir"].get("medium") else environment.directory
                self._paths[volume["name"]] = parent / name / volume["name"]
                self._ephemeral_paths.append(parent / name)
        self.process = self._start_container()

    def get_port(self, name: str) -> int:
        return int(next(port["containerPort"] for port in self._container["ports"] if port["name"] == name))

    def passes_probe(self, name: str) -> bool:
        assert self.process.poll() is None, f"{self.name} has exited with {self.process.returncode}"
        request = self._container[name]["httpGet"]
        return fetch_page(f"{self.ip_address}:{self.get_port(request['port'])}", request["path"], 5)[0] == 200

    def wait_for_probe(self, name: str) -> None:
        wait_or_fail(lambda: self.passes_probe(name), TIMEOUT_SECONDS, f"the {name} of {self.name}")

    def recreate(self) -> None:
        """Does what `kubectl delete pod` does: only the claimed volume remains."""
        self.process.terminate()
        exit_code = self.process.wait(TIMEOUT_SECONDS)
        assert exit_code == 143, f"SIGTERM did not reach the JVM of {self.name}, which exited with {exit_code}"
        for path in self._ephemeral_paths:
            shutil.rmtree(path)
        self.process = self._start_container()

    def _start_container(self) -> subprocess.Popen[bytes]:
        variables = {"PROBEKV_JAVA_OPTS": ""}
        for variable in self._container.get("env", []):
            is_name = variable.get("valueFrom") == {"fieldRef": {"fieldPath": "metadata.name"}}
            variables[variable["name"]] = self.name if is_name else variable["value"]
        variables["PROBEKV_JAVA_OPTS"] += f" {self._environment.get_java_options()}"
        replacements = {f"$({name})": value for name, value in variables.items()}
        replacements |= {"0.0.0.0": self.ip_address, "/opt/": f"{self._environment.directory}/image/opt/"}
        for mount in self._container["volumeMounts"]:
            self._paths[mount["name"]].mkdir(parents=True, exist_ok=True)
            replacements[mount["mountPath"]] = str(self._paths[mount["name"]])
        pattern = re.compile("|".join(map(re.escape, replacements)))
        words = self._container["command"] + self._container["args"]
        command = [pattern.sub(lambda match: replacements[match[0]], word) for word in words]
        process = self._environment.processes.enter_context(subprocess.Popen(command, env=os.environ | variables))
        self._environment.processes.callback(process.kill)
        return process


def build_image(context: Path, image: Path) -> None:
    for source, target in re.findall(r"^COPY (\S+) /(\S+)$", (context / "deploy/Dockerfile").read_text(), re.M):
        shutil.copytree(context / source, image / target)


def create_secrets(environment: Environment, domain: str) -> None:
    """Lays the files out as the kubelet does, as links into a subdirectory."""
    certificates = environment.directory / "certs"
    environment.run_command("certs", "create", "--dir", str(certificates), "--hosts", f"*.{domain},127.0.0.2")
    for name, source in {"probekv-server": "server", "probekv-admin": "users/admin"}.items():
        secret = environment.directory / "secrets" / name
        shutil.copytree(certificates / source, secret / "..data")
        for file in (secret / "..data").iterdir():
            file.chmod(0o440)
            (secret / file.name).symlink_to(f"..data/{file.name}")


def render_chart(chart: Path, values: dict[str, object], *options: str) -> dict[str, list[Any]]:
    """Returns the resources of each kind."""
    command = ["helm", "template", RELEASE, str(chart), "--namespace", NAMESPACE, "--values", "-", *options]
    output = subprocess.run(command, input=json.dumps(values), stdout=subprocess.PIPE, text=True, check=True).stdout
    resources: dict[str, list[Any]] = {}
    for document in filter(None, yaml.safe_load_all(output)):
        resources.setdefault(document["kind"], []).append(document)
    return resources


def check_resources(chart: Path) -> None:
    subprocess.run(["helm", "lint", "--strict", "--quiet", chart, "--set", "zones={a,b,c}"], check=True)
    refusal = subprocess.run(["helm", "template", chart, "--set", "zones={a,b}"], capture_output=True, text=True)
    assert refusal.returncode and "zones" in refusal.stderr, f"two zones gave {refusal}"
    values: dict[str, object] = {"zones": ["a", "b", "1"], "serversPerZone": 2}
    assert "Job" not in render_chart(chart, values, "--is-upgrade"), "an upgrade would initialize the cluster"
    resources = render_chart(chart, values)
    [job], [budget] = resources["Job"], resources["PodDisruptionBudget"]
    assert job["spec"]["template"]["spec"]["containers"][0]["args"][1].count(",") == 5, "init must list six servers"
    selectors = [
        budget["spec"]["selector"]["matchLabels"],
        *(item["spec"]["selector"] for item in resources["Service"]),
    ]
    for workload in [job, *resources["StatefulSet"]]:
        labels = workload["spec"]["template"]["metadata"]["labels"]
        assert all(isinstance(value, str) for value in labels.values()), f"{labels} has a value that is not text"
        for selector in selectors:
            assert (selector.items() <= labels.items()) == (workload is not job), f"{selector} is wrong for {labels}"


def check_processes(environment: Environment, chart: Path, port: int) -> None:
    file_limit = min(65536, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    values = {"zones": ["a", "b", "c"], "port": port, "loops": 1, "javaOptions": "-Xms64m", "openFileLimit": file_limit}
    resources = render_chart(chart, values | {"initialization": {"shards": 3}})
    [service] = [item for item in resources["Service"] if item["spec"].get("publishNotReadyAddresses")]
    domain = f"{service['metadata']['name']}.{NAMESPACE}.svc.cluster.local"
    workloads = {f"127.0.0.{2 + index}": workload for index, workload in enumerate(resources["StatefulSet"])}
    assert all(workload["spec"]["serviceName"] == service["metadata"]["name"] for workload in workloads.values())
    pod_names = {ip_address: f"{workload['metadata']['name']}-0" for ip_address, workload in workloads.items()}
    hosts = [f"{ip_address} {name}.{domain}\n" for ip_address, name in pod_names.items()]
    (environment.directory / "hosts").write_text("".join(hosts))
    create_secrets(environment, domain)

    pods = [Pod(environment, pod_names[address], workload, address) for address, workload in workloads.items()]
    for pod in pods:
        pod.wait_for_probe("startupProbe")
        assert not pod.passes_probe("readinessProbe"), f"{pod.name} is ready before the initialization"
        limits = Path(f"/proc/{pod.process.pid}/limits").read_text()
        assert re.search(f"Max open files +{file_limit} ", limits), limits
    assert Pod(environment, "init", resources["Job"][0], "").process.wait(TIMEOUT_SECONDS) == 0, "init has failed"
    for pod in pods:
        pod.wait_for_probe("readinessProbe")
    log_event("The servers are initialized and ready")

    credentials = Credentials.from_directory(environment.directory / "certs/users/writer")
    address = f"{pods[0].ip_address}:{pods[0].get_port('resp')}"
    with Client(address, credentials=credentials, failover_timeout_seconds=60, routes_to_leaders=False) as client:
        for index, pod in enumerate(reversed(pods)):
            client.execute(f"payment:{index}", Operations().add("balance", 1))
            pod.recreate()
            for member in pods:
                member.wait_for_probe("readinessProbe")
        assert (balance := client.get_int("balance")) == len(pods), f"the balance is {balance}"
    assert all(pod.passes_probe("livenessProbe") for pod in pods)


def main() -> None:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="probekv-chart-")))
        memory_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        context = directory / "archive"
        context.mkdir()
        subprocess.run(["tar", "-xzf", sys.argv[1], "-C", context, "--strip-components", "1"], check=True)
        build_image(context, directory / "image")
        check_resources(context / "deploy/helm")
        check_processes(Environment(directory, memory_directory, stack), context / "deploy/helm", int(sys.argv[2]))
    log_event("The chart's commands start a cluster, which keeps its data while each pod is recreated")


if __name__ == "__main__":
    main()
