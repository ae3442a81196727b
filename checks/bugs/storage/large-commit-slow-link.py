# resources: cpus=3 memory_gb=2 seconds=20

"""One valid commit of 8 MiB deposes its shard's leaders repeatedly on lossless links of 100 Mbit/s.

Each server is reached through a proxy that limits what it sends to its peers. --control sends the same 8 MiB in eight commits.
"""
import threading
import os, socket, time

from checks.harness.process_cluster import ManualCluster
from checks.harness.resp import RespError
from checks.harness.script import IS_CONTROL, MIB, log_event, run_script

LINK_BYTES_PER_SECOND = float(os.environ.get("LINK_MBIT", 100)) * 1e6 / 8
VALUE_COUNT = int(os.environ.get("VALUE_COUNT", 8))
ATTEMPT_COUNT, PROXY_PORT_OFFSET = 3, 5


class Link:
    """Paces the bytes that one server sends."""

    def __init__(self):
        self.lock, self.idle_time, self.byte_count = threading.Lock(), 0, 0

    def transmit_bytes(self, byte_count):
        with self.lock:
            self.byte_count += byte_count
            end_time = self.idle_time = max(self.idle_time, time.monotonic() - 0.02) + byte_count / LINK_BYTES_PER_SECOND
        time.sleep(max(0, end_time - time.monotonic()))


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def copy_stream(source, target, link):
    try:
        while data := source.recv(64 << 10):
            if link:
                link.transmit_bytes(len(data))
            target.sendall(data)
    except OSError:
        pass
    for end in source, target:
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def proxy_connection(client, server, links):
    try:
        upstream = socket.create_connection(("127.0.0.1", server.port))
        for end in client, upstream:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        # A peer's handshake has the dialer's advertised address.
        handshake = client.recv(256, socket.MSG_PEEK)
    except OSError:
        client.close()
        return
    dialer = next((other for other in links if other is not server and other.address.encode() in handshake), None)
    start_thread(copy_stream, client, upstream, links.get(dialer))
    copy_stream(upstream, client, links[server])


def run_proxy(server, links):
    listener = socket.create_server(("127.0.0.1", server.port + PROXY_PORT_OFFSET))
    while True:
        start_thread(proxy_connection, listener.accept()[0], server, links)


def run_small_writes(server, key, stop_event, success_times):
    connection = server.connect()
    while not stop_event.wait(0.02):
        if not isinstance(connection.call("SET", key, 1), RespError):
            success_times.append(time.monotonic())


def main():
    with ManualCluster(3) as cluster:
        links = {server: Link() for server in cluster.list_servers()}
        for server in cluster.list_servers():
            server.heap_mb = 1536
            server.address = f"127.0.0.1:{server.port + PROXY_PORT_OFFSET}"
            start_thread(run_proxy, server, links)
        cluster.initialize("--shards", 1)
        count_elections = lambda: sum(server.read_metric("replication_elections_total") for server in cluster.list_servers())
        connection = cluster[1].connect(60)
        connection.call_until_deadline("SET", "small", 1)
        first_election_count = count_elections()
        stop_event, success_times = threading.Event(), [time.monotonic()]
        threads = [start_thread(run_small_writes, server, f"small:{server.number}", stop_event, success_times)
                   for server in cluster.list_servers()]
        writes = [("SET", f"document:{index}", os.urandom(MIB)) for index in range(VALUE_COUNT)]
        commits = writes if IS_CONTROL else [[part for write in writes for part in write]]
        failure_count = 0
        for attempt in range(ATTEMPT_COUNT):
            connection = cluster.list_servers()[attempt].connect(60)
            for operations in commits:
                reply = connection.call("TXN.COMMIT", connection.call_until_deadline("TXN.BEGIN")[0], *operations)
                failure_count += isinstance(reply, RespError)
            log_event(f"server {attempt + 1}: {reply}; {count_elections() - first_election_count:.0f} elections so far")
            time.sleep(2)
        stop_event.set()
        for thread in threads:
            thread.join()
        times = sorted([*success_times, time.monotonic()])
        outage_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
        election_count = count_elections() - first_election_count
        return election_count > ATTEMPT_COUNT or (election_count > 0 and failure_count > 0), (
            f"{failure_count} of {ATTEMPT_COUNT * len(commits)} commits failed, {election_count:.0f} elections, "
            f"{sum(link.byte_count for link in links.values()) // MIB} MiB sent for {ATTEMPT_COUNT * VALUE_COUNT} MiB of values, "
            f"and no server acknowledged a small write for {outage_seconds:.1f} s")


run_script(main)
