# resources: cpus=3 memory_gb=1.5 seconds=10

"""A wait cycle through snapshot reads on a shared connection must end within 2 s, wherever the holder's token began.

A holder locks `merchant`. A TXN.EXEC prepares its customer keys and waits for `merchant`. On the holder's connection to
another server, a pipeline of reads of the customer keys precedes its commit. With --control it uses the token's own server.
"""
import threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, encode_command, get_outcome
from checks.harness.script import IS_CONTROL, run_script

READ_COUNT = 40_000


def check():
    with LocalCluster("--shards", 6, heap_mb=768) as cluster:
        first, other = Connection(cluster.ports[0]), Connection(cluster.ports[1])
        shared = Connection(cluster.ports[0 if IS_CONTROL else 2])
        customers = [f"customer:{index}" for index in range(4)]
        assert shared.call("MSET", *(word for key in ("merchant", *customers) for word in (key, 5))) == "OK"
        for _ in range(20):
            shared.call_pipeline([["MGET", *customers]] * 1000)
        token = first.call("TXN.BEGIN", "GETFORUPDATE", "merchant")[0]
        assert shared.call("TXN.GET", token, "merchant") == ["5"]
        pipeline = encode_command(["MGET", *customers]) * READ_COUNT + encode_command(["TXN.COMMIT", token])
        other.send_commands(["TXN.EXEC", "payment", *(word for key in ("merchant", *customers) for word in ("SET", key, 1))])
        time.sleep(0.3)
        start_time = time.monotonic()
        threading.excepthook = lambda _: None
        threading.Thread(target=shared.socket.sendall, args=(pipeline,), daemon=True).start()
        threading.Thread(target=lambda: all(iter(lambda: shared.socket.recv(1 << 20), b"")), daemon=True).start()
        outcome = get_outcome(other.read_reply())
        seconds = time.monotonic() - start_time
        return seconds > 3, f"the payment that waited for the holder got {outcome} after {seconds:.1f} s"


run_script(check)
