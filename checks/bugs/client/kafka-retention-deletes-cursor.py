# resources: cpus=1 memory_gb=1 seconds=50

"""The Kafka publisher must not silently skip commits that the feed still has, after Kafka's retention has deleted its cursor.

The publisher is stopped for 12 s, during which one payment commits. Kafka's retention is 8 s, or with --control one hour.
"""
import time
from pathlib import Path

from checks.harness.kafka import KafkaExample
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


class ShortRetentionExample(KafkaExample):
    def start_class(self, class_name, *args):
        if class_name == "kafka.Kafka":
            with args[0].open("a") as settings:
                settings.write(f"\nlog.retention.ms={3600000 if IS_CONTROL else 8000}\nlog.retention.check.interval.ms=500"
                               "\nlog.initial.task.delay.ms=0")
        return super().start_class(class_name, *args)


def check():
    with LocalCluster("--servers", 1) as cluster, ShortRetentionExample(cluster, "balance:") as kafka:
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        kafka.start_publisher().kill()
        assert Connection(cluster.ports[0]).call("ADD", "balance:1", 500) == "OK"
        time.sleep(12)
        publisher = kafka.start_publisher()
        time.sleep(3)
        records = b"".join(path.read_bytes() for path in Path(cluster.root, "kafka/payments-0").glob("*.log"))
        payment_count = records.count(b'"delta":500')
        return payment_count != 1, f"the topic has the payment {payment_count} times; output: {publisher.output_path.read_text().strip()}"


run_script(check)
