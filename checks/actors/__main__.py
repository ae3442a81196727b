"""Usage: python3 -m checks.actors LAUNCHER BASE_PORT SCENARIO SECONDS SEED. README.md lists the scenarios."""

import json
import re
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial

from checks.actors import power_loss
from checks.actors.access import check_access
from checks.actors.faults import FaultInjector
from checks.actors.feed_order import check_feed_order
from checks.actors.in_doubt_scans import check_in_doubt_scans
from checks.actors.load import ActorLoad
from checks.actors.replacement import AddressProxy, ReplacementInjector
from checks.actors.restore_expiry import check_restore_expiry
from checks.actors.unmigrated_counter import check_unmigrated_counter
from checks.harness.process_cluster import ProcessCluster, try_command
from checks.harness.script import Result, log_event, require_setup, run_script, wait_until

SCENARIO, DURATION_SECONDS, SEED = sys.argv[3], int(sys.argv[4]), int(sys.argv[5])
PROCESS_FAULTS = "kill_one kill_one pause_one pause_two isolate_one isolate_one terminate_one kill_all split_shard"
POWER_FAULTS = "cut_power_of_all cut_power_during_flush cut_power_during_flush cut_power_during_start kill_all"
SMALL_MEMORY_OPTIONS = ("--cache-mb=32", "--storage-memory-mb=64")


class ActorCluster(ProcessCluster):
    """The settings apply at the with block's start."""

    heap_mb, loop_count, uses_optimizing_jit, records_syncs, has_proxy = 640, 1, False, True, False

    def start_servers(self) -> None:
        for server in self.list_servers():
            server.heap_mb, server.loop_count = self.heap_mb, self.loop_count
            server.java_options = " -XX:TieredStopAtLevel=4" * self.uses_optimizing_jit
            if self.records_syncs:
                power_loss.enable_power_loss(server)
        if self.has_proxy:
            self.proxy = AddressProxy(self[1])
            self.seeds = ",".join(server.address for server in self.list_servers()[:3])
        super().start_servers()


def inject_faults(load: ActorLoad, injectors: list[FaultInjector], names: str, commit_count: int) -> None:
    """Injects faults for DURATION_SECONDS, with at least commit_count commits before each."""
    deadline, max_rate = time.monotonic() + DURATION_SECONDS, 0.0
    while time.monotonic() < deadline:
        injector = injectors[0].random.choice(injectors)
        if not load.wait_for_commits(commit_count):
            injector.counts["VIOLATION too few commits in 90 s"] += 1
            log_event(injector.cluster.run_command("status")[1])
            break
        start_time, start_count = time.monotonic(), load.get_commit_count()
        time.sleep(1)
        rate = (load.get_commit_count() - start_count) / (time.monotonic() - start_time)
        injectors[0].counts["highest rate"] = int(max_rate := max(max_rate, rate))
        log_event(f"{start_count} commits, {rate:.0f} a second")
        injector.check_servers()
        injector.inject_next(names)
    for injector in injectors:
        injector.wait_for_recovery()


def check_cluster(cluster: ActorCluster, names: str, commit_count: int, **settings: int) -> Result:
    with cluster, ActorLoad(cluster, **settings) as load:
        injector = (
            ReplacementInjector(cluster, SEED, cluster.proxy) if cluster.has_proxy else FaultInjector(cluster, SEED)
        )
        inject_faults(load, [injector], names, commit_count)
        load.run_command("finish")
        # Each zone's replicas serve a scan.
        for server in cluster.list_servers()[:3] if len(cluster.servers) > 1 else []:
            shards = cluster.get_status()["shards"]
            for other in cluster.list_servers():
                shard_ids = ",".join(str(shard["id"]) for shard in shards if other.number in shard["replicas"])
                if other.zone == server.zone and shard_ids:
                    cluster.run_command("transfer-leader", "--shards", shard_ids, "--server", other.number)
            load.run_command("scan")
        store_log = "".join(path.read_text() for path in cluster.root.glob("disk-*/data/state/store/LOG*"))
        for event in ("ingest_finished", "compaction_finished"):
            injector.counts[event] = store_log.count(f'"{event}"')
        injector.counts["store MiB"] = sum(p.stat().st_size for p in cluster[1].data_directory.rglob("*.sst")) >> 20
        return load.get_result("check-scans", dict(injector.counts))


def check_rate() -> Result:
    cluster = ActorCluster("abc", 3)
    cluster.heap_mb, cluster.uses_optimizing_jit, cluster.records_syncs = 2048, True, False
    return check_cluster(cluster, PROCESS_FAULTS, 400_000, actorCount=2048, dataKeyCount=8, snapshotIntervalMs=15_000)


def check_power_loss(zones: str) -> Result:
    cluster = ActorCluster(zones, 3, *SMALL_MEMORY_OPTIONS)
    names = POWER_FAULTS + " split_shard" + " cut_power_of_one erase_disk" * (len(zones) > 1)
    return check_cluster(cluster, names, 30_000, actorCount=128, dataKeyCount=1024, maxValueBytes=4000)


def check_outages() -> Result:
    cluster = ActorCluster("abcabc", 6, *SMALL_MEMORY_OPTIONS)
    return check_cluster(cluster, "replace_disk_during_outage", 2000, actorCount=256, intervalMs=100)


def check_replacements(zones: str, names: str) -> Result:
    cluster = ActorCluster(zones, 4, *SMALL_MEMORY_OPTIONS)
    cluster.has_proxy = True
    return check_cluster(cluster, names, 1000, actorCount=64, intervalMs=100)


def check_snapshots() -> Result:
    # The delay makes many commits apply after a later snapshot's timestamp has passed.
    cluster = ActorCluster("abca", 4, "--cache-mb=2", "--storage-memory-mb=64", "--zone-rtt-ms=40")
    cluster.loop_count = 2
    settings = {"snapshotIntervalMs": 400, "scanIntervalMs": 100, "scannerCount": 3, "maxValueBytes": 300}
    names = PROCESS_FAULTS + " pause_two erase_disk cut_power_of_all"
    return check_cluster(cluster, names, 6000, actorCount=512, dataKeyCount=16, intervalMs=30, **settings)


def check_moves() -> Result:
    cluster = ActorCluster("abcabc", 3, *SMALL_MEMORY_OPTIONS)
    settings = {"snapshotIntervalMs": 1500, "scanIntervalMs": 1000, "scannerCount": 3, "maxValueBytes": 3000}
    return check_cluster(cluster, "interrupt_moves", 5000, actorCount=128, dataKeyCount=256, intervalMs=50, **settings)


def check_long_scans() -> Result:
    cluster = ActorCluster("abc", 2, "--cache-mb=8", "--storage-memory-mb=64")
    cluster.uses_optimizing_jit = True
    settings = {"snapshotIntervalMs": 700, "scanIntervalMs": 1500, "scannerCount": 12}
    names = PROCESS_FAULTS + " erase_disk cut_power_of_all cut_power_of_one"
    return check_cluster(cluster, names, 30_000, actorCount=256, dataKeyCount=256, intervalMs=25, **settings)


def check_standby(is_lossless: bool) -> Result:
    with (
        ActorCluster("abc", 4) as primary,
        ActorCluster("abc", 3, port_offset=100) as standby,
        ActorLoad(primary, actorCount=256, dataKeyCount=64, intervalMs=100) as load,
    ):
        injectors = [FaultInjector(primary, SEED), FaultInjector(standby, SEED + 1)]
        load.wait_for_commits(20_000)
        standby.run_checked("standby start", "--source", primary.format_addresses(), "--no-wait")
        injectors[1].inject_next("kill_one")
        load.run_command("follow", standby.format_addresses())
        inject_faults(load, injectors, PROCESS_FAULTS + " erase_disk cut_power_of_all cut_power_of_one", 4000)
        load.wait_for_commits(5000)
        load.run_command("stop-reads")
        time.sleep(3)
        for server in [] if is_lossless else primary.list_servers():
            server.stop()
        promotion = standby.start_command("standby promote", "--json", *([] if is_lossless else ["--allow-loss"]))
        time.sleep(0.7)
        injectors[1].kill_one(standby[1 + SEED % 3])
        log_event(output := promotion.communicate(timeout=120)[0])
        status = json.loads(require_setup(re.findall(r"\{.*\}", output), "no status from standby promote")[-1])
        # The promotion and the fence must be durable.
        for injector in injectors if is_lossless else injectors[1:]:
            injector.cut_power_of_all(injector.cluster[1])
            injector.wait_for_recovery()
        if is_lossless and try_command(primary[1], "SET", "after-fence", 1) == "OK":
            injectors[0].counts["VIOLATION the fenced primary accepted a write"] += 1
        counts = [dict(injector.counts) for injector in injectors]
        if is_lossless:
            require_setup(status["lossless"], "the promotion did not fence the primary")
            load.run_command("fail-over", standby.format_addresses())
            return load.get_result("count", *counts)
        load.run_command("compare", standby.format_addresses(), status["timestamp"])
        for server in primary.list_servers():
            server.start()
        return load.get_result("check-scans", *counts)


def check_restores() -> Result:
    """Restores a continuous backup that faults have interrupted. The restores are killed and resumed."""
    with ActorCluster("abc", 4) as source, ActorLoad(source, actorCount=512, dataKeyCount=256, intervalMs=50) as load:
        injector, backup_directory = FaultInjector(source, SEED), source.root / "backup"
        load.wait_for_commits(80_000)
        for _ in range(3):
            backup = source.start_command("backup", "--continuous", backup_directory)
            injector.inject_next(PROCESS_FAULTS)
            load.wait_for_commits(10_000)
            backup.kill()
        backup = source.start_command("backup", "--continuous", backup_directory)
        require_setup(wait_until(lambda: is_restorable(source, backup_directory), 90), "no restorable backup")
        timestamps = []
        for _ in range(2):
            injector.inject_next(PROCESS_FAULTS)
            load.wait_for_commits(5000)
            timestamps.append(int(re.findall(r"resolved=(\d+)", load.run_command("count"))[0]))
        load.run_command("stop")
        injector.wait_for_recovery()
        time.sleep(3)
        backup.terminate()
        log_event(backup.communicate(timeout=60)[0][-300:])
        for timestamp in timestamps:
            with ActorCluster("abc", 3, port_offset=100) as target:
                target_injector = FaultInjector(target, SEED + timestamp)
                arguments = [backup_directory, "--time", timestamp, "--threads", 2]
                start_time = time.time_ns() // 1000
                for attempt in range(30):
                    is_started = attempt and target[1].connect().scan_keys("{probekv:restore}")
                    restore = target.start_command("restore", *arguments, *["--resume"] * bool(is_started))
                    time.sleep(1)
                    if attempt % 2:
                        target_injector.inject_next("kill_one cut_power_of_all cut_power_of_one split_shard")
                    if wait_until(lambda: restore.poll() is not None, 0.5 * attempt + 0.5):  # noqa: B023
                        log_event(restore.communicate()[0][-300:])
                        if restore.returncode == 0:
                            break
                    restore.kill()
                    injector.counts["interrupted restores"] += 1
                    target_injector.wait_for_recovery()
                require_setup(restore.wait() == 0, "the restore did not end")
                target_injector.cut_power_of_all(target[1])
                target_injector.wait_for_recovery()
                injector.counts += target_injector.counts
                load.run_command("compare-restore", target.format_addresses(), timestamp, start_time)
        return load.get_result("check-scans", dict(injector.counts))


def is_restorable(cluster: ProcessCluster, backup_directory: object) -> bool:
    return (
        subprocess.run([cluster.launcher, "verify-backup", str(backup_directory)], capture_output=True).returncode == 0
    )


SCENARIOS: dict[str, Callable[[], Result]] = {
    "rate": check_rate,
    "power-loss": partial(check_power_loss, "abc"),
    "standalone-power-loss": partial(check_power_loss, "a"),
    "outages": check_outages,
    "replaced-processes": partial(
        check_replacements, "abcabc", "replace_process_then_erase_peer replace_process_then_restore_peer"
    ),
    "trust-disk": partial(
        check_replacements, "abc", "trust_disk_after_power_loss" + " trust_disk_after_zeroed_tail" * 2
    ),
    "snapshots": check_snapshots,
    "standby-failover": partial(check_standby, True),
    "standby-disaster": partial(check_standby, False),
    "restores": check_restores,
    "feed-order": partial(check_feed_order, DURATION_SECONDS, SEED),
    "clock-file": partial(check_feed_order, 0, SEED, "isolate_survivor_and_damage_clock_file"),
    "unmigrated-counter": check_unmigrated_counter,
    "access": partial(check_access, DURATION_SECONDS, SEED),
    "moves": check_moves,
    "long-scans": check_long_scans,
    "in-doubt-scans": partial(check_in_doubt_scans, DURATION_SECONDS),
    "restore-expiry": partial(check_restore_expiry, False, SEED),
    "s3-restore-expiry": partial(check_restore_expiry, True, SEED),
}
run_script(SCENARIOS[SCENARIO])
