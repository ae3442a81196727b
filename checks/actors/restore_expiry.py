"""Reads a target's keys while restores are interrupted and resumed. No key may expire early or return."""

import random
import threading
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress

from checks.actors.faults import FaultInjector
from checks.harness.object_store import BUCKET, ObjectStore
from checks.harness.process_cluster import ProcessCluster, try_command
from checks.harness.resp import RespError
from checks.harness.script import Result, log_event, require_setup, wait_until

PREFIXES, TAG_COUNT, KEYS_PER_TAG, SAMPLE_STEP = ["p0:", "p1:"], 6, 40_000, 100
FAULT_NAMES = "kill_one kill_all split_shard pause_two isolate_one erase_disk"


def list_keys(prefix: str, step: int = 1) -> list[str]:
    """A hash tag is in one range, which needs many loads."""
    return [f"{prefix}{{t{tag}}}:{index:06}" for tag in range(TAG_COUNT) for index in range(0, KEYS_PER_TAG, step)]


class ExpiryObserver:
    """min_lifetimes has the least number of seconds that each key had left in the backup."""

    def __init__(self, target: ProcessCluster, min_lifetimes: dict[str, float], counts: Counter[str]) -> None:
        self.target, self.min_lifetimes, self.counts = target, min_lifetimes, counts
        self.loaded_keys: set[str] = set()
        self.expired_keys: set[str] = set()
        self.start_time, self.is_running = time.monotonic(), True
        self.thread = threading.Thread(target=self.read_repeatedly, daemon=True)
        self.thread.start()

    def read_repeatedly(self) -> None:
        while self.is_running:
            self.read_keys(is_complete=False)
            time.sleep(0.05)

    def read_keys(self, is_complete: bool) -> bool:
        values = try_command(random.choice(self.target.list_servers()), "MGET", *self.min_lifetimes)
        if isinstance(values, RespError):
            return False
        elapsed_seconds = time.monotonic() - self.start_time
        self.counts["reads"] += len(values)
        for (key, min_lifetime), value in zip(self.min_lifetimes.items(), values, strict=True):
            if value is not None:
                self.loaded_keys.add(key)
                if key in self.expired_keys:
                    self.expired_keys.remove(key)
                    self.counts["VIOLATION returned keys"] += 1
            elif (is_complete or key in self.loaded_keys) and key not in self.expired_keys:
                self.expired_keys.add(key)
                self.counts["VIOLATION early expiries" if elapsed_seconds < min_lifetime else "expired keys"] += 1
        return True


def write_backup(source: ProcessCluster, location: str, generator: random.Random) -> dict[str, float]:
    """Returns the least remaining lifetime of each key."""
    min_expiries: dict[str, float] = {}
    with closing(source[1].connect()) as connection:
        keys = [key for prefix in PREFIXES for key in list_keys(prefix)]
        for first in range(0, len(keys), 500):
            ttls = {key: generator.choice([10**6, *range(12, 70, 4)]) for key in keys[first : first + 500]}
            min_expiries |= {key: time.monotonic() + ttl for key, ttl in ttls.items()}
            operations = [part for key, ttl in ttls.items() for part in ("SETEX", key, ttl, key * 20)]
            connection.call_until_success("TXN.EXEC", f"record:{first}", *operations)
    source.run_checked("backup", location)
    end_time = time.monotonic()
    return {key: expiry - end_time for key, expiry in min_expiries.items()}


def check_restore_expiry(uses_object_store: bool, seed: int) -> Result:
    with ExitStack() as stack:
        options = ["--rebuild-delay-ms=600000"]
        if uses_object_store:
            store = stack.enter_context(ObjectStore(180))
            options.append(f"--s3-endpoint={store.endpoint}")
            store.wait_until_ready()
        source = stack.enter_context(ProcessCluster("a", 2, *options))
        target = stack.enter_context(ProcessCluster("abc", 2, *options, port_offset=100))
        location = f"s3://{BUCKET}/expiry" if uses_object_store else str(source.root / "backup")
        injector = FaultInjector(target, seed)
        min_lifetimes = write_backup(source, location, injector.random)
        source[1].stop()
        # The second restore must not inherit the start time of the first.
        for prefix in PREFIXES:
            sample = {key: min_lifetimes[key] for key in list_keys(prefix, SAMPLE_STEP)}
            observer = ExpiryObserver(target, sample, injector.counts)
            restore_with_interruptions(injector, observer, location, prefix)
            time.sleep(2)
            observer.is_running = False
            observer.thread.join()
            require_setup(wait_until(lambda: observer.read_keys(is_complete=True), 30), "no final read")  # noqa: B023
        injector.check_servers()
        return any("VIOLATION" in name for name in injector.counts), str(dict(injector.counts))


def restore_with_interruptions(injector: FaultInjector, observer: ExpiryObserver, location: str, prefix: str) -> None:
    target = injector.cluster
    for attempt in range(8):
        loaded_count = len(observer.loaded_keys) + injector.random.randrange(1, 150)
        options = ["--prefix", prefix, "--threads", 3, *["--resume"] * bool(attempt)]
        restore = target.start_command("restore", location, *options)

        def should_interrupt() -> bool:
            return restore.poll() is not None or attempt < 3 and len(observer.loaded_keys) > loaded_count  # noqa: B023

        wait_until(should_interrupt, 120, 0.005)
        if restore.poll() is not None:
            log_event(restore.communicate()[0][-300:])
            if restore.returncode == 0:
                return
            continue
        restore.kill()
        injector.counts["interruptions"] += 1
        log_event(f"interrupted with {len(observer.loaded_keys)} loaded, {len(observer.expired_keys)} expired keys")
        injector.inject_next(FAULT_NAMES)
        injector.wait_for_recovery()
        with suppress(OSError):
            if location.startswith("s3:") and not target[1].connect().scan_keys("{probekv:restore}"):
                return
        time.sleep(4 * (not location.startswith("s3:")))
    require_setup(False, "the restore did not end in 8 attempts")
