# resources: cpus=3 memory_gb=2.5 seconds=35

"""A follower that missed a burst of writes catches up at the rate of the later, light writes, if its leader also serves reads.

Server 3 is down during a bulk load of 300 MiB. After its restart, clients write about 600 KiB a second.
One more client sends EXISTS commands. --control omits that client.
"""
import threading
import os, time

from checks.harness.process_cluster import ManualCluster
from checks.harness.resp import encode_command
from checks.harness.script import IS_CONTROL, MIB, SetupError, run_script, wait_until

MIN_TIMEOUT_SECONDS = 60
OUTAGE_FACTOR = 6
WRITES_PER_SECOND = 75


def main():
    with ManualCluster(3) as cluster:
        first, _, follower = cluster.list_servers()
        for server in cluster.list_servers():
            server.options["--no-balancing"] = None
        cluster.initialize("--shards", 1)
        connection = first.connect()
        follower.stop()
        stop_time = time.monotonic()
        for index in range(300):
            connection.call_until_deadline("SET", f"document:{index}", os.urandom(MIB))
        load_stopped = threading.Event()

        def run_load():
            start_time = time.monotonic()
            for index in range(240 * WRITES_PER_SECOND):
                if load_stopped.wait(max(0, start_time + index / WRITES_PER_SECOND - time.monotonic())):
                    return
                connection.call("SET", f"row:{index % 1000}", bytes(8192))

        def run_reads():
            reader, keys = first.connect(), [f"balance:{index}" for index in range(900)]
            request = encode_command(["EXISTS", *keys])
            while not load_stopped.is_set():
                reader.socket.sendall(request * 4)
                for _ in range(4):
                    reader.read_reply()

        threading.Thread(target=run_load, daemon=True).start()
        if not IS_CONTROL:
            threading.Thread(target=run_reads, daemon=True).start()
        follower.start()
        if not wait_until(lambda: follower.read_page("/health") is not None, 30):
            raise SetupError("server 3 did not restart")
        restart_time = time.monotonic()
        outage_seconds = restart_time - stop_time
        timeout_seconds = min(180, max(MIN_TIMEOUT_SECONDS, OUTAGE_FACTOR * outage_seconds))
        has_caught_up = wait_until(lambda: cluster.run_command("status", "--check-shards")[0] == 0, timeout_seconds, 5)
        summary = f"{time.monotonic() - restart_time:.0f} s after an outage of {outage_seconds:.0f} s"
        log_sizes_mb = [int(server.read_metric("log_size_bytes") or 0) // MIB for server in cluster.list_servers()]
        print(cluster.run_command("status")[1])
        load_stopped.set()
        time.sleep(0.5)
        if has_caught_up:
            return False, f"server 3 has caught up {summary}"
        return True, f"server 3 has not caught up {summary}; the logs have {log_sizes_mb} MiB"


run_script(main)
