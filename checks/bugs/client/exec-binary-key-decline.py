# resources: cpus=1 memory_gb=2 seconds=15 tmpfs

"""A false IFABSENT in TXN.EXEC must give CONDITION_FAILED, also if the keys are not UTF-8."""
import time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script


def check():
    # The keys differ in one type byte.
    record_key, frozen_key = (b"{customer:7}" + bytes([type_byte]) + b"1043" for type_byte in
                              ((0x01, 0x02) if IS_CONTROL else (0x81, 0x82)))
    with LocalCluster() as cluster:
        connection = Connection(cluster.ports[0])
        assert connection.call("SET", frozen_key, 1) == "OK"
        start_time = time.monotonic()
        reply = connection.call("TXN.EXEC", record_key, "IFABSENT", frozen_key, "ADD", "{merchant:3}:balance", 500)
        elapsed_seconds = time.monotonic() - start_time
        assert get_outcome(reply) != "ERR", reply
        return get_outcome(reply) != "CONDITION_FAILED", (
            f"{ascii(reply)} after {elapsed_seconds:.1f} s; TXN.OUTCOME is {connection.call('TXN.OUTCOME', record_key)}")


run_script(check)
