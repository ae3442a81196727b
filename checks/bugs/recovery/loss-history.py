# resources: cpus=3 memory_gb=4 seconds=55 tmpfs

"""Only the writes that `accept-loss` lists may be lost, and every client and shard must work afterwards.

Six servers under load get ROUNDS rounds of faults from SEED. A round replaces one disk, or loses two or three disks of
a group and follows the manual. FAULTS is the comma-separated subset of ALL_FAULTS that each loss has, and "random"
draws them. With PREVIOUS_LAUNCHER a client of that release runs too, and with UPGRADE=1 it also creates the cluster.
"""

import collections
import os
import random
import re
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack

from checks.harness.java import JavaProgram
from checks.harness.loss_history import TAGS, AcceptedLoss, History, read_credits
from checks.harness.process_cluster import ProcessCluster, Server
from checks.harness.script import Result, get_script_directory, log_event, run_script, wait_until

ALL_FAULTS = [
    "stale-survivor",
    "split",
    "move",
    "unrelated-down",
    "third-disk",
    "old-images",
    "reboot-survivor",
    "restart-all",
    "kill-command",
    "kill-server",
    "second-loss",
    "two-operators",
    "partition",
    "returning-disk",
    "slow-flush",
]
SEED, ROUND_COUNT = int(os.environ.get("SEED", 1)), int(os.environ.get("ROUNDS", 1))
FAULTS = os.environ.get("FAULTS", "stale-survivor,unrelated-down")
PREVIOUS_LAUNCHER = os.environ.get("PREVIOUS_LAUNCHER")
RECOVERY_TIMEOUT_SECONDS = 150


class ViolationError(Exception):
    pass


class Scenario:
    def __init__(self, cluster: ProcessCluster) -> None:
        self.cluster, self.servers = cluster, cluster.list_servers()
        self.history, self.random = History(), random.Random(SEED)
        self.clients: set[str] = set()
        self.fault_counts: collections.Counter[str] = collections.Counter()
        self.credit_offset = 0
        self.commands: list[subprocess.Popen[str]] = []
        # The period whose writes the current round may lose.
        self.first_loss_time = self.last_loss_time = 0.0

    def record_fault(self, name: str, *servers: Server) -> None:
        self.fault_counts[name] += 1
        log_event(name, [server.number for server in servers])

    def save_image(self, server: Server) -> None:
        """Copies the directory of a stopped server."""
        shutil.rmtree(server.disk_directory / "image", ignore_errors=True)
        shutil.copytree(server.data_directory, server.disk_directory / "image")

    def restore_image(self, server: Server) -> None:
        server.erase_disk()
        shutil.copytree(server.disk_directory / "image", server.data_directory)

    def isolate_servers(self, isolated: list[Server]) -> None:
        for server in self.servers:
            server.block_peers(other.number for other in self.servers if (other in isolated) != (server in isolated))

    def start_stopped_servers(self) -> None:
        for server in self.servers:
            if not server.is_running():
                self.require_no_exit(server)
                server.start()

    def require_no_exit(self, server: Server) -> None:
        if server.process and server.process.poll() not in (None, -signal.SIGKILL):
            raise ViolationError(f"server {server.number} has {server.describe_exit()}")

    def replace_one_disk(self) -> None:
        """One disk is old, empty or rebooted, while another server has a fault that keeps its disk."""
        victim, other = self.random.sample(self.servers, 2)
        victim.stop()
        self.save_image(victim)
        victim.start()
        time.sleep(self.random.uniform(4, 8))
        disk_fault = self.random.choice(["old-disk", "old-disk-after-reboot", "empty-disk", "reboot"])
        other_fault = self.random.choice(["pause", "kill", "isolation"])
        self.record_fault(other_fault, other)
        assert other.process
        if other_fault == "isolation":
            self.isolate_servers([other])
        else:
            other.process.send_signal(signal.SIGSTOP if other_fault == "pause" else signal.SIGKILL)
        time.sleep(self.random.uniform(0, 3))
        self.record_fault(disk_fault, victim)
        victim.stop()
        if disk_fault == "empty-disk":
            victim.erase_disk()
        elif disk_fault != "reboot":
            self.restore_image(victim)
        if "reboot" in disk_fault:
            victim.delete_sync_counter()
        victim.start()
        time.sleep(self.random.uniform(2, 8))
        other.process.send_signal(signal.SIGCONT)
        self.isolate_servers([])
        self.start_stopped_servers()

    def lose_disks(self, faults: list[str]) -> None:
        shard = self.random.choice(self.cluster.get_status()["shards"])
        member_ids = shard["replicas"]
        survivor, *victims = (self.cluster[number] for number in self.random.sample(member_ids, 3))
        unrelated = [server for server in self.servers if server not in (survivor, *victims)]
        log_event(f"shard {shard['id']}, survivor {survivor.number}, faults {faults}")
        self.fault_counts.update(faults)
        self.first_loss_time = time.monotonic() - 2
        if "old-images" in faults:
            for victim in victims:
                victim.stop()
                self.save_image(victim)
                victim.start().wait_until_ready(RECOVERY_TIMEOUT_SECONDS)
            time.sleep(3)
        if "stale-survivor" in faults:
            survivor.stop()
        if "split" in faults:
            self.commands.append(self.cluster.start_command("split", "--shard", shard["id"]))
        if "move" in faults:
            self.commands.append(self.cluster.start_command("drain", "--server", victims[0].number))
        time.sleep(self.random.uniform(1, 5))
        if "third-disk" in faults:
            victims.append(survivor)
            self.first_loss_time = 0
        stopped = self.random.sample(unrelated, self.random.randint(1, 3)) if "unrelated-down" in faults else []
        self.record_fault("lost-disks", *victims)
        log_event("stopped", [server.number for server in stopped])
        for server in victims + stopped:
            server.stop()
        self.last_loss_time = time.monotonic()
        for process in self.commands:
            process.kill()
        for victim in victims:
            if "old-images" in faults and victim is not survivor:
                self.restore_image(victim)
            else:
                self.save_image(victim)
                victim.erase_disk()
        if "slow-flush" in faults:
            (self.random.choice([survivor, survivor, victims[0]]).disk_directory / "stall").touch()
        if "reboot-survivor" in faults:
            survivor.stop()
            survivor.delete_sync_counter()
        for server in self.servers:
            if "restart-all" in faults:
                server.stop()
            if server not in stopped and not server.is_running():
                server.loop_count = 1 + SEED % 3 // 2 * self.random.randrange(3)
                server.start()
        self.accept_losses(faults, victims, 12)
        if "partition" in faults and stopped:
            self.isolate_servers(stopped)
            self.start_stopped_servers()
            time.sleep(6)
            self.isolate_servers([])
        self.start_stopped_servers()
        for server in self.servers:
            (server.disk_directory / "stall").unlink(missing_ok=True)
        self.wait_for_recovery(may_accept=True)
        if "move" in faults:
            self.cluster.run_checked("drain", "--cancel", "--server", victims[0].number)
        if "returning-disk" in faults:
            self.check_round()
            self.record_fault("lost-disk-returns", victims[0])
            self.restore_image(victims[0])
            victims[0].delete_sync_counter()
            self.isolate_servers(victims[:1])
            victims[0].start()
            time.sleep(6)
            self.isolate_servers([])

    def list_losses(self) -> list[str]:
        """Returns the options that `accept-loss` prints, and permits the loss of the listed slots."""
        listing = self.cluster.run_command("accept-loss")[1]
        log_event(listing)
        for first_slot, last_slot, text in re.findall(
            r"\(slots (\d+)-(\d+)\): (servers|no server|the only|res)", listing
        ):
            first_time = 0 if text == "the only" else self.first_loss_time
            slots = range(int(first_slot), int(last_slot) + 1)
            self.history.losses.append(AcceptedLoss(slots, first_time, self.last_loss_time))
        return listing.partition("repeat the command with ")[2].split()

    def accept_losses(self, faults: list[str], victims: list[Server], timeout_seconds: float) -> None:
        if not (options := wait_until(self.list_losses, timeout_seconds, 1)):
            return
        running = [server for server in self.servers if server.is_running()]
        log_size = sum(server.read_log().count("enters cluster epoch") for server in running)
        commands = [self.cluster.start_command("accept-loss", *options) for _ in range(1 + ("two-operators" in faults))]
        wait_until(
            lambda: (
                commands[0].poll() is not None
                or sum(server.read_log().count("enters cluster epoch") for server in running) > log_size
            ),
            60,
            0.002,
        )
        if "kill-command" in faults:
            commands[0].kill()
        if "kill-server" in faults:
            time.sleep(self.random.choice([0, 0, 0.1, 1, 2, 2.2, 2.5]))
            self.record_fault("kill", server := self.random.choice(running))
            server.stop()
            server.start()
        for command in commands:
            log_event(command.communicate(timeout=120)[0].strip().rpartition("\n")[2])
        if "second-loss" in faults:
            time.sleep(self.random.uniform(0, 6))
            self.record_fault("lost-disks", *victims[:2])
            for victim in victims[:2]:
                victim.erase_disk()
            self.last_loss_time = time.monotonic()
            for victim in victims[:2]:
                victim.start()
            self.accept_losses([], victims, timeout_seconds)
        time.sleep(self.random.uniform(0, 6))

    def wait_for_recovery(self, may_accept: bool) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (status := self.cluster.run_command("status", "--check"))[0]:
            for server in self.servers:
                self.require_no_exit(server)
            if time.monotonic() > deadline:
                raise ViolationError(f"no recovery: {status[1]}\n{self.cluster.run_command('accept-loss')[1]}")
            if may_accept:
                self.accept_losses([], [], 0)
            time.sleep(1)

    def check_round(self) -> None:
        self.wait_for_recovery(may_accept=False)
        start_time = time.monotonic()
        if not wait_until(lambda: self.history.list_served_clients(start_time) == self.clients, 60, 1):
            raise ViolationError(f"{self.clients - self.history.list_served_clients(start_time)} commit nothing")
        has_loss = any(loss.last_time > self.history.checked_time for loss in self.history.losses)
        violations = self.history.check_snapshot(self.random.choice(self.servers))
        for index in range(3):
            time.sleep(1.5 if index else 0)
            credits = wait_until(lambda: read_credits(self.random.choice(self.servers)), 60, 1)
            if not credits:
                raise ViolationError("the hot counter is unreadable")
            if credits[0] - credits[1] != self.credit_offset and (index or not has_loss):
                violations.append(f"the credits are {credits}; expected a difference of {self.credit_offset}")
            self.credit_offset = credits[0] - credits[1]
        restripe_count = sum(server.read_metric("counters_restripes_total") or 0 for server in self.servers)
        log_event(f"CHECKED {self.describe_run()}; credits {credits}; {restripe_count} restripes")
        if violations:
            raise ViolationError(f"{len(violations)} violations:\n" + "\n".join(violations[:25]))

    def describe_run(self) -> str:
        outcomes = collections.Counter(call.outcome for call in list(self.history.calls.values()))
        return f"{dict(outcomes)}; {len(self.history.lost_markers)} lost markers; faults {dict(self.fault_counts)}"

    def run_rounds(self) -> None:
        for _ in range(ROUND_COUNT):
            if FAULTS != "random":
                self.lose_disks(FAULTS.split(","))
            elif self.random.random() < 0.25:
                self.replace_one_disk()
            else:
                self.lose_disks([fault for fault in ALL_FAULTS if self.random.random() < 0.3])
            self.check_round()


def run_scenario() -> Result:
    cluster = ProcessCluster("abcabc", 4, *(["--no-balancing"] if SEED % 2 else []))
    launcher = cluster.launcher
    if os.environ.get("UPGRADE"):
        cluster.launcher = os.environ["PREVIOUS_LAUNCHER"]
    with cluster, ExitStack() as stack:
        cluster.seeds = cluster.format_addresses()
        library, source = cluster.root / "slow_table_sync.so", get_script_directory() / "slow_table_sync.c"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
        for server in cluster.list_servers():
            server.environment = {"LD_PRELOAD": str(library), "STALL_FILE": str(server.disk_directory / "stall")}
        scenario = Scenario(cluster)
        for server in scenario.servers:
            scenario.clients.add(f"resp{server.number}")
            scenario.history.start_resp_client(server, f"resp{server.number}")
        java_clients = [("java", launcher, 1200)] + (
            [("previous", PREVIOUS_LAUNCHER, 100)] if PREVIOUS_LAUNCHER else []
        )
        for name, client_launcher, credit_rate in java_clients:
            arguments = cluster.format_addresses(), name, ",".join(TAGS), credit_rate
            program = stack.enter_context(JavaProgram("LossClient.java", *arguments, launcher=client_launcher))
            program.watchdog.cancel()
            scenario.history.record_java_client(program.process, name)
            scenario.clients.add(name)
        try:
            scenario.check_round()
            if cluster.launcher != launcher:
                cluster.launcher = launcher
                for server in scenario.servers:
                    server.stop(signal.SIGTERM)
                    server.start().wait_until_ready(RECOVERY_TIMEOUT_SECONDS)
                scenario.check_round()
            scenario.run_rounds()
        except ViolationError as error:
            log_event(error)
            return True, str(error)[:500]
        finally:
            scenario.history.is_running = False
        return False, scenario.describe_run()


run_script(run_scenario)
