# resources: cpus=1 memory_gb=2 seconds=45

"""The Kafka example must publish each write under its own key, also if the key is not UTF-8."""
from checks.harness.kafka import KafkaExample
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, run_script


def check():
    first_id = 1 if IS_CONTROL else 200
    with LocalCluster() as cluster, KafkaExample(cluster, "balance:") as kafka:
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        kafka.start_publisher()
        connection = Connection(cluster.ports[0])
        for account_id in range(first_id, first_id + 5):
            assert connection.call("INCRBY", b"balance:" + account_id.to_bytes(8, "big"), 100) == 100
        reconciler = kafka.start_class("example.LedgerReconciler")
        return reconciler.wait(90) != 0, "LedgerReconciler: " + reconciler.output_path.read_text().splitlines()[-1]


run_script(check)
