# resources: cpus=1 memory_gb=1 seconds=45

"""A polling consumer gets every commit of a healthy cluster, also if it cannot connect to one of three servers for a while.

A proxy closes the clients' connections to one server for 20 s, and passes those of its peers. The retention is 10 s.
--control pauses that server instead, so that nobody reaches it.
"""
import contextlib, threading
import os, signal, socket, subprocess, time

from checks.harness.process_cluster import ManualCluster
from checks.harness.script import IS_CONTROL, run_script, wait_until

PROXY_PORT_OFFSET = 5
KEYS = [f"payment:{index}" for index in range(30)]
cut_event = threading.Event()


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_stream(source, target, is_client):
    with contextlib.suppress(OSError):
        while (data := source.recv(64 << 10)) and not (is_client and cut_event.is_set()):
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
        server, output_path = cluster[3], cluster.root / "changes.out"
        server.address = f"127.0.0.1:{server.port + PROXY_PORT_OFFSET}"
        start_thread(run_proxy, server)
        cluster.initialize("--shards", 6)
        assert cluster.run_command("feed", "--retention", "10s")[0] == 0
        with output_path.open("w") as output:
            consumer = subprocess.Popen([cluster.launcher, "changes", "--connect", cluster[1].address], stdout=output, stderr=output,
                                        env={**os.environ, "PROBEKV_JAVA_OPTS": "-Xmx256m -XX:TieredStopAtLevel=1"})
        try:
            assert wait_until(lambda: "resolved" in output_path.read_text(), 30)
            cut_event.set()
            if IS_CONTROL:
                server.process.send_signal(signal.SIGSTOP)
            connection = cluster[1].connect()
            for key in KEYS:
                connection.call_until_deadline("SET", key, 1)
            time.sleep(20)
            early_count = output_path.read_text().count('"commit"')
            server.process.send_signal(signal.SIGCONT)
            cut_event.clear()
            time.sleep(3)
            text = output_path.read_text()
            commit_count = text.count('"commit"')
            return commit_count < len(KEYS), (f"{early_count} of {len(KEYS)} commits arrived during the cut, and {commit_count} in all; "
                                              f"exit code {consumer.poll()}; last line: {text.splitlines()[-1]}")
        finally:
            consumer.kill()


run_script(main)
