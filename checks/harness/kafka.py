"""The Kafka example of the launcher's checkout."""

import subprocess
import sys
from pathlib import Path
from typing import Self

from checks.harness.java import QUICK_JIT_OPTION, get_root_directory
from checks.harness.local_cluster import CommandProcess, LocalCluster
from checks.harness.script import require_setup, wait_until


class KafkaExample:
    """Runs a broker on BASE_PORT + 150, and the programs of examples/kafka."""

    def __init__(self, cluster: LocalCluster, prefix: str) -> None:
        self.cluster = cluster
        self.processes: list[CommandProcess] = []
        self.directory = get_root_directory() / "examples/kafka"
        self.address = f"127.0.0.1:{cluster.base_port + 150}"
        self.arguments = [cluster.addresses, self.address, "payments", prefix]

    def __enter__(self) -> Self:
        subprocess.run([self.directory.parent / "build", "kafka"], check=True, stdout=sys.stderr)
        controller = f"127.0.0.1:{self.cluster.base_port + 151}"
        settings = {
            "process.roles": "broker,controller",
            "node.id": 1,
            "listeners": f"PLAINTEXT://{self.address},CONTROLLER://{controller}",
            "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": f"1@{controller}",
            "log.dirs": f"{self.cluster.root}/kafka",
            "offsets.topic.replication.factor": 1,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.min.isr": 1,
            "transaction.state.log.num.partitions": 1,
        }
        settings_path = Path(self.cluster.root, "kafka.properties")
        settings_path.write_text("\n".join(f"{name}={value}" for name, value in settings.items()))
        format_options = ("--cluster-id", "cHJvYmVrdi1leGFtcGxlIQ", "--config", settings_path)
        self.start_class("kafka.tools.StorageTool", "format", *format_options).wait()
        self.start_class("kafka.Kafka", settings_path)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def start_class(self, class_name: str, *arguments: object) -> CommandProcess:
        command = [
            *("java", "-Xmx512m", QUICK_JIT_OPTION, "-XX:+UseSerialGC"),
            *("-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp", "target/classes:target/dependency/*"),
            *(class_name, *map(str, arguments or self.arguments)),
        ]
        self.processes.append(CommandProcess(command, self.cluster.root, cwd=self.directory))
        return self.processes[-1]

    def start_publisher(self) -> CommandProcess:
        """Returns once the publisher has its cursor."""
        publisher = self.start_class("example.FeedPublisher")
        wait_until(lambda: "Publishing" in publisher.read_output() or publisher.poll() is not None, 90, 0.1)
        output = publisher.read_output()
        require_setup("Publishing" in output, f"the publisher did not start: {output[-500:]}")
        return publisher
