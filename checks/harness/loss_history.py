"""Records client calls while disks are lost, and checks them against the data that remains.

A write increments the counts of two hash tags, and puts a marker beside each count. So a count must equal its markers.
"""

import bisect
import collections
import itertools
import math
import random
import subprocess
import threading
import time
from contextlib import closing
from dataclasses import dataclass

from checks.harness.process_cluster import Server, try_command
from checks.harness.resp import Connection, RespError, get_outcome
from checks.harness.slots import SLOT_COUNT, compute_slot, find_key

TAGS = ["{" + find_key("t", first, first + SLOT_COUNT // 16) + "}" for first in range(0, SLOT_COUNT, SLOT_COUNT // 16)]


@dataclass
class Call:
    """A read has one tag, and a write has two. value is the count of the first tag, if the call has read it."""

    client: str
    tags: list[str]
    start_time: float
    end_time: float = math.inf
    outcome: str = "OUTCOME_UNKNOWN"
    value: int = -1


@dataclass
class AcceptedLoss:
    """The writes to slots that were running between first_time and last_time may be missing."""

    slots: range
    first_time: float
    last_time: float

    def covers_call(self, call: Call) -> bool:
        is_concurrent = call.end_time >= self.first_time and call.start_time <= self.last_time
        return is_concurrent and any(compute_slot(tag[1:-1]) in self.slots for tag in call.tags)


class History:
    def __init__(self) -> None:
        self.calls: dict[str, Call] = {}
        self.losses: list[AcceptedLoss] = []
        self.present_markers: set[tuple[str, str]] = set()
        self.lost_markers: set[tuple[str, str]] = set()
        self.checked_time = 0.0
        self.is_running = True

    def start_resp_client(self, server: Server, name: str) -> None:
        threading.Thread(target=self.run_resp_client, args=(server, name), daemon=True).start()

    def run_resp_client(self, server: Server, name: str) -> None:
        sequence = itertools.count()
        while self.is_running:
            try:
                with closing(server.connect(15)) as connection:
                    while self.is_running:
                        self.run_resp_call(connection, name, f"{name}.{next(sequence)}")
            except OSError:
                time.sleep(0.05)

    def run_resp_call(self, connection: Connection, name: str, call_id: str) -> None:
        kind = random.choice(["read", "exec", "locking"])
        call = self.calls[call_id] = Call(name, random.sample(TAGS, 1 if kind == "read" else 2), time.monotonic())
        keys = [f"r:{tag}:count" for tag in call.tags]
        writes = [part for tag in call.tags for part in ("SET", f"r:{tag}:{call_id}", 1)]
        if kind == "read":
            reply = connection.call("GET", keys[0])
            call.value = -1 if isinstance(reply, RespError) else int(reply or 0)
        elif kind == "exec":
            writes += ["ADD", keys[0], 1, "ADD", keys[1], 1]
            reply = connection.call("TXN.EXEC", f"record:{call.tags[0]}{call_id}", "TIMEOUT", 3000, *writes)
        elif not isinstance(reply := connection.call("TXN.BEGIN", "TIMEOUT", 3000, "GETFORUPDATE", *keys), RespError):
            call.value = int(reply[1] or 0)
            writes += ["SET", keys[0], call.value + 1, "SET", keys[1], int(reply[2] or 0) + 1]
            reply = connection.call("TXN.COMMIT", reply[0], *writes)
        call.end_time, call.outcome = time.monotonic(), get_outcome(reply)
        time.sleep(0.03)

    def record_java_client(self, process: subprocess.Popen[str], name: str) -> None:
        """System.nanoTime and time.monotonic read the same clock on Linux."""

        def read_lines() -> None:
            for line in process.stdout or ():
                event, call_id, nanoseconds, *fields = line.split()
                if event == "START":
                    self.calls[call_id] = Call(name, fields, int(nanoseconds) / 1e9)
                else:
                    call = self.calls[call_id]
                    call.end_time, call.value, call.outcome = int(nanoseconds) / 1e9, int(fields[1]), fields[0]

        threading.Thread(target=read_lines, daemon=True).start()

    def list_served_clients(self, start_time: float) -> set[str]:
        calls = list(self.calls.values())
        return {
            call.client for call in calls if call.start_time > start_time and call.outcome == "OK" and call.tags[1:]
        }

    def check_snapshot(self, server: Server) -> list[str]:
        """Scans the data through server, and returns the violations since the previous check."""
        scan_time = time.monotonic()
        with closing(server.connect(60)) as connection:
            values = connection.scan_keys("r:")
        time.sleep(0.5)
        calls = self.calls.copy()
        markers = {(key.split(":")[1], key.split(":")[2]) for key in values if not key.endswith(":count")}
        marker_counts = collections.Counter(tag for tag, _ in markers)
        violations = [
            f"{tag} has the count {values.get(f'r:{tag}:count')} and {marker_counts[tag]} markers"
            for tag in TAGS
            if int(values.get(f"r:{tag}:count", 0)) != marker_counts[tag]
        ]
        violations += [f"the lost write {marker} has returned" for marker in markers & self.lost_markers]
        for call_id, call in calls.items():
            missing = {(tag, call_id) for tag in call.tags} - markers
            if len(call.tags) == 1:
                continue
            if len(missing) < 2 and call.outcome not in ("OK", "OUTCOME_UNKNOWN"):
                violations.append(f"the failed write {call_id} is applied: {call}")
            is_acknowledged = call.outcome == "OK" and call.end_time < scan_time
            if missing - self.lost_markers and (is_acknowledged or len(missing) == 1 or missing & self.present_markers):
                if not any(loss.covers_call(call) for loss in self.losses):
                    violations.append(f"{sorted(missing)} is missing: {call}")
                self.lost_markers |= missing
        violations += self.check_reads(calls, markers, scan_time)
        self.present_markers, self.checked_time = markers, scan_time
        self.lost_markers -= markers
        return violations

    def check_reads(self, calls: dict[str, Call], markers: set[tuple[str, str]], scan_time: float) -> list[str]:
        """A read includes each surviving write that was acknowledged before it, and no write that began after it."""
        violations = []
        loss_time = max((loss.last_time for loss in self.losses), default=0)
        for tag in TAGS:
            writes = [calls[call_id] for marker_tag, call_id in markers if marker_tag == tag and call_id in calls]
            end_times = sorted(write.end_time for write in writes if write.outcome == "OK")
            start_times = sorted(write.start_time for write in writes)
            for call_id, call in calls.items():
                is_new = self.checked_time <= call.end_time < scan_time
                if is_new and call.tags[0] == tag and call.outcome == "OK" and call.value >= 0:
                    minimum = bisect.bisect(end_times, call.start_time)
                    maximum = bisect.bisect(start_times, call.end_time) if call.start_time > loss_time else math.inf
                    if not minimum <= call.value <= maximum:
                        violations.append(f"{call_id} expected {minimum} to {maximum}: {call}")
        return violations


def read_credits(server: Server) -> tuple[int, int] | None:
    """Returns the hot counter, and the sum of the counts that the same transactions increment, from one snapshot."""
    reply = try_command(server, "MGET", "{hot}:total", *(f"{tag}:credits" for tag in TAGS))
    if isinstance(reply, RespError):
        return None
    return int(reply[0] or 0), sum(int(value or 0) for value in reply[1:])
