# resources: cpus=3 memory_gb=3 seconds=30

"""Four clients that steadily read large MGET replies must not stop the feed and a continuous backup.

--control reads the same replies at full speed.
"""
import socket, subprocess, threading, time
from pathlib import Path

from checks.harness.java import create_environment
from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, encode_command
from checks.harness.script import IS_CONTROL, run_script

READER_COUNT = 4
READ_BYTES_PER_SECOND = 200_000
WRITE_SECONDS = 12
LARGE_KEYS = [f"statement:{index}" for index in range(15)]


def read_slowly(connection, stop_event):
    while not stop_event.is_set():
        connection.reader.read(READ_BYTES_PER_SECOND // 10)
        time.sleep(0.1)


def check():
    with LocalCluster("--servers", 3, "--shards", 3, heap_mb=768) as cluster:
        writer = Connection(cluster.ports[0])
        for key in LARGE_KEYS:
            while writer.call("SET", key, b"x" * (1 << 20)) != "OK":
                time.sleep(0.2)
        cluster.run_command("feed", "--connect", cluster.addresses, "--retention", "1h")
        feed_path, log_path = Path(cluster.root, "feed.jsonl"), Path(cluster.root, "backup.log")
        consumer = subprocess.Popen([cluster.launcher, "changes", "--connect", cluster.addresses],
                                    env=create_environment(), stdout=feed_path.open("w"))
        backup = subprocess.Popen([cluster.launcher, "backup", "--connect", cluster.addresses, "--continuous", cluster.root + "/backup"],
                                  env=create_environment(), stdout=log_path.open("w"), stderr=subprocess.STDOUT)
        stop_event = threading.Event()
        try:
            deadline = time.monotonic() + 60
            while "resolved" not in feed_path.read_text() or not log_path.read_text():
                assert time.monotonic() < deadline, "the consumer or the backup did not start"
                time.sleep(0.2)
            time.sleep(3)
            leader_port = cluster.ports[cluster.get_status()["shards"][-1]["leader_id"] - 1]
            for _ in range(READER_COUNT):
                while True:
                    reader = Connection(leader_port)
                    reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
                    reader.socket.sendall(encode_command(["MGET", *LARGE_KEYS]))
                    if reader.reader.peek(1)[:1] == b"*":
                        break
                    assert time.monotonic() < deadline, f"MGET failed: {reader.read_reply()}"
                    time.sleep(0.3)
                if IS_CONTROL:
                    reader.read_reply()
                else:
                    threading.Thread(target=read_slowly, args=(reader, stop_event), daemon=True).start()
            start_time, write_count, delivered_count, progress_time, max_stall = time.monotonic(), 0, 0, time.monotonic(), 0
            while time.monotonic() - start_time < WRITE_SECONDS:
                write_count += writer.call("SET", f"receipt:{write_count}", "r" * 20_000) == "OK"
                time.sleep(0.1)
                count = feed_path.read_text().count('"receipt:')
                if count > delivered_count or count == write_count:
                    delivered_count, progress_time = count, time.monotonic()
                max_stall = max(max_stall, time.monotonic() - progress_time)
            backup.terminate()
            print(f"backup exited with {backup.wait(30)} on SIGTERM: {log_path.read_text()[-400:]}")
        finally:
            stop_event.set()
            for process in (consumer, backup):
                process.kill()
                process.wait()
        return max_stall > 4, f"the feed delivered {delivered_count} of {write_count} acknowledged commits, and stalled for {max_stall:.1f} s"


run_script(check)
