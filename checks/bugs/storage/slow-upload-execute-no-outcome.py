# resources: cpus=3 memory_gb=1.5 seconds=10

"""An execute of 3 MiB gets its outcome on a healthy cluster if the client's link has 16 Mbit/s, as a write of 3 MiB does.

Each server is reached through a proxy that limits only what clients send. --control has 160 Mbit/s.
"""
import contextlib, threading
import socket, subprocess, time
from pathlib import Path

from checks.harness.process_cluster import ManualCluster
from checks.harness.script import IS_CONTROL, MIB, run_script

LINK_BYTES_PER_SECOND = 20e6 if IS_CONTROL else 2e6
PROXY_PORT_OFFSET = 5
link_lock, sent_sizes = threading.Lock(), []


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_stream(source, target, is_limited):
    with contextlib.suppress(OSError):
        while data := source.recv(32 << 10):
            if is_limited and len(data) > 1500:
                sent_sizes.append(len(data))
                with link_lock:
                    time.sleep(len(data) / LINK_BYTES_PER_SECOND)
            target.sendall(data)
    for end in source, target:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def proxy_connection(client, server):
    with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", server.port)) as upstream:
        for end in client, upstream:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # A peer's handshake has the dialer's advertised address.
        start_thread(copy_stream, client, upstream, b"127.0.0.1:" not in client.recv(256, socket.MSG_PEEK))
        copy_stream(upstream, client, False)


def run_proxy(server):
    listener = socket.create_server(("127.0.0.1", server.port + PROXY_PORT_OFFSET))
    while True:
        start_thread(proxy_connection, listener.accept()[0], server)


def main():
    with ManualCluster(3) as cluster:
        for server in cluster.list_servers():
            server.heap_mb = 768
            server.address = f"127.0.0.1:{server.port + PROXY_PORT_OFFSET}"
            start_thread(run_proxy, server)
        cluster.initialize("--shards", 1)
        root = Path(cluster.launcher).resolve().parent.parent
        library = next(path for path in (root / "lib", root / "probekv-cli/target/lib") if path.is_dir())
        output = subprocess.check_output(["java", "-Xmx512m", "-cp", f"{library}/*", Path(__file__).with_name("SlowUpload.java"),
                                          ",".join(server.address for server in cluster.list_servers())], text=True, timeout=120)
        assert "write: OK" in output, output
        stored_outcome = cluster[1].connect().call_until_deadline("TXN.OUTCOME", "payment")
        return "execute: OK" not in output, (
            f"{'; '.join(output.splitlines())}; the record is {stored_outcome}; the client sent {sum(sent_sizes) // MIB} MiB")


run_script(main)
