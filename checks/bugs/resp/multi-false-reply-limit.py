# resources: cpus=1 memory_gb=2 seconds=20 tmpfs

"""A MULTI block within every documented limit runs."""
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import IS_CONTROL, run_script

KEY_COUNT = 200
VALUE_BYTES = 100_000


def check():
    with LocalCluster(heap_mb=768) as cluster:
        connection = Connection(cluster.ports[0])
        keys = [f"document:{index}" for index in range(KEY_COUNT)]
        for key in keys:
            reply = connection.call("SET", key, b"x" * VALUE_BYTES)
            if reply != "OK":
                raise RuntimeError(f"SET {key} got {reply!r}")
        counter_command = ["ADD" if IS_CONTROL else "INCRBY", "deleted_count", KEY_COUNT]
        reply = connection.call_pipeline([["MULTI"], ["DEL", *keys], counter_command, ["EXEC"]])[-1]
        return get_outcome(reply) == "ERR", f"MULTI with DEL and {counter_command[0]} got {reply!r}"


run_script(check)
