"""Faults in which a paused process is replaced and resumes later, or an operator trusts a disk during an outage."""

import signal
import socket
import struct
import threading
import time
from contextlib import suppress

from checks.actors import power_loss
from checks.actors.faults import OUTAGE_SECONDS, FaultInjector, send_signal
from checks.harness.process_cluster import ProcessCluster, Server
from checks.harness.script import log_event, wait_until

PROXY_PORT_OFFSET, SUCCESSOR_PORT_OFFSET = 9, 4
FRAME_HEADER = struct.Struct(">IIBQQQ")


class AddressProxy:
    """Becomes the address of server. Each new connection goes to the current target_port."""

    def __init__(self, server: Server) -> None:
        self.target_port, server.address = server.port, f"127.0.0.1:{server.port + PROXY_PORT_OFFSET}"
        self.listener = socket.create_server(("127.0.0.1", server.port + PROXY_PORT_OFFSET))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            source = self.listener.accept()[0]
            try:
                target = socket.create_connection(("127.0.0.1", self.target_port), 1)
            except OSError:
                source.close()
                continue
            target.settimeout(None)
            for pair in ((source, target), (target, source)):
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def zero_last_frames(server: Server, frame_count: int) -> None:
    """Follows the frame format of docs/storage.md."""
    segment = max(server.data_directory.glob("state/log/*.log"))
    content, offsets, previous_sequence = bytearray(segment.read_bytes()), [0], 0
    while True:
        _, size, version, _, _, sequence = FRAME_HEADER.unpack_from(content, offsets[-1])
        if version != 1 or previous_sequence and sequence != previous_sequence + 1:
            break
        offsets.append(offsets[-1] + size)
        previous_sequence = sequence
    start = offsets[max(1, len(offsets) - 1 - frame_count)]
    content[start : offsets[-1]] = bytes(offsets[-1] - start)
    segment.write_bytes(content)


class ReplacementInjector(FaultInjector):
    """Server 1, of zone a, is behind proxy. Zone c is the first to be absent."""

    def __init__(self, cluster: ProcessCluster, seed: int, proxy: AddressProxy) -> None:
        super().__init__(cluster, seed)
        self.proxy = proxy

    def start_successor(self) -> Server:
        original, successor = self.cluster[1], Server(self.cluster, 100, "a")
        send_signal([original], signal.SIGSTOP)
        successor.port, successor.address = original.port + SUCCESSOR_PORT_OFFSET, original.address
        self.proxy.target_port = successor.port
        return successor.start(",".join(server.address for server in self.cluster.list_servers() if server.zone == "b"))

    def wait_for_successor(self, successor: Server, timeout_seconds: float) -> None:
        self.counts[f"successor {'ready' if wait_until(successor.is_ready, timeout_seconds) else 'waiting'}"] += 1
        log_event("successor:", successor.fetch_page("/ready"))

    def resume_original(self, successor: Server, disk_kind: str) -> list[Server]:
        """Stops successor, and replaces the disks of zone b, whose servers it returns."""
        successor.stop()
        servers = [server for server in self.cluster.list_servers() if server.zone == "b"]
        for server in servers:
            self.replace_disk(server, disk_kind)
        self.proxy.target_port = self.cluster[1].port
        send_signal([self.cluster[1]], signal.SIGCONT)
        return servers

    def replace_process_then_erase_peer(self, _: Server) -> None:
        """The only voter that knows the successor loses its disk, and meets the first process and the absent voter."""
        self.wait_for_replicas()
        absent = self.start_outage("c")
        time.sleep(OUTAGE_SECONDS)
        successor = self.start_successor()
        self.wait_for_successor(successor, 14)
        self.end_outage(self.resume_original(successor, "empty") + absent)
        successor.erase_disk()
        successor.delete_sync_counter()
        time.sleep(8)
        if not self.cluster[1].is_running():
            # Its zone's other server can know of the successor.
            self.counts["replaced processes that exited"] += 1
            self.cluster[1].delete_sync_counter()
            self.cluster[1].start()
        self.wait_for_replicas()

    def replace_process_then_restore_peer(self, _: Server) -> None:
        """The successor commits with the returned voter. Both fail, and an old disk meets the first process."""
        self.wait_for_replicas()
        original, absent = self.cluster[1], self.start_outage("c")
        time.sleep(OUTAGE_SECONDS)
        for server in self.cluster.list_servers():
            if server.zone == "b":
                self.save_image(server)
        neighbours = [server for server in self.cluster.list_servers() if server.zone == "a" and server is not original]
        send_signal(neighbours, signal.SIGSTOP)
        successor = self.start_successor()
        self.end_outage(absent)
        self.wait_for_successor(successor, 25)
        time.sleep(3)
        absent = self.start_outage("c")
        self.end_outage(self.resume_original(successor, "old") + neighbours)
        time.sleep(10)
        self.end_outage(absent)
        self.counts["replaced processes that exited"] += wait_until(lambda: not original.is_running(), 10)
        original.erase_disk()
        successor.data_directory.rename(original.data_directory)
        power_loss.reset_records(original)
        original.delete_sync_counter()
        successor.delete_sync_counter()
        original.start()
        self.wait_for_replicas()

    def trust_disk_after_power_loss(self, server: Server) -> None:
        if not self.try_trust_disk(server, zeroed_frame_count=0):
            self.counts["VIOLATION trust-disk refused a disk that has every synced write"] += 1

    def trust_disk_after_zeroed_tail(self, server: Server) -> None:
        self.try_trust_disk(server, zeroed_frame_count=self.random.choice([1, 2, 5, 30]))

    def try_trust_disk(self, server: Server, zeroed_frame_count: int) -> bool:
        """Only server and one other zone have the last commits. server then starts with the third zone."""
        self.wait_for_replicas()
        absent_zone, holder_zone = self.random.sample(sorted({*"abc"} - {server.zone}), 2)
        absent = self.start_outage(absent_zone)
        self.sleep_randomly(3, 5)
        send_signal([server] * bool(zeroed_frame_count), signal.SIGSTOP)
        holders = [other for other in self.cluster.list_servers() if other.zone == holder_zone]
        if zeroed_frame_count:
            server.stop()
            server.delete_sync_counter()
            zero_last_frames(server, zeroed_frame_count)
            power_loss.reset_records(server)
        else:
            self.cut_power([server])
        for holder in holders:
            holder.stop()
        self.end_outage([server, *absent])
        time.sleep(6)
        exit_code, output = self.cluster.run_command("trust-disk", "--server", server.number)
        log_event(f"trust-disk with {zeroed_frame_count} zeroed frames: {output[:200]}")
        self.counts[f"trust-disk with {zeroed_frame_count} zeroed frames {'refused' if exit_code else 'accepted'}"] += 1
        time.sleep(4)
        self.end_outage(holders)
        self.wait_for_replicas()
        return exit_code == 0
