# resources: cpus=1 memory_gb=1 seconds=50

"""The Kafka publisher must start once the operator has followed its advice to turn the feed on.

The control turns the feed on before the first start.
"""
import time

from checks.harness.kafka import KafkaExample
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster("--servers", 1) as cluster, KafkaExample(cluster, "balance:") as kafka:
        assert Connection(cluster.ports[0]).call("SET", "balance:1", 100) == "OK"
        if not IS_CONTROL:
            publisher = kafka.start_class("example.FeedPublisher")
            publisher.wait(90)
            assert "the change feed is off" in publisher.output_path.read_text(), publisher.output_path.read_text()
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        for _ in range(2):
            publisher = kafka.start_publisher()
            time.sleep(5)
            if publisher.poll() is None:
                return False, "the publisher runs"
        return True, "both later starts failed: " + publisher.output_path.read_text().splitlines()[1]


run_script(check)
