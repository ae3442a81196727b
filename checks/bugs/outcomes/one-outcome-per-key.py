# resources: cpus=3 memory_gb=2.5 seconds=55

"""Each idempotency key applies at most once and keeps its first outcome, in every form and under faults.

Each payment has several copies: concurrent ones, ones near its record's expiry, and ones long after it. A proxy
stalls connections, and delivers their input even after the client has closed them. The control has no faults.

Environment for longer runs:
  MODE        cluster, large (5 servers), standalone, or upgrade (with a rollback to LAUNCHER_1_1, and its client)
  DURATION    seconds of load
  SEED        of the payments and the faults
  FAULTS      comma-separated names of the inject_ methods
  RESTORE     file or continuous: repeats every payment on a restored copy whose wall clocks are an hour behind
  MUTATION=1  gives each copy its own expiry, which the guarantee excludes, so the check must fail
"""

import heapq
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from types import SimpleNamespace

from checks.harness.java import QUICK_JIT_OPTION, get_class_path
from checks.harness.process_cluster import ProcessCluster
from checks.harness.resp import RespError
from checks.harness.script import IS_CONTROL, get_launcher, get_script_directory, log_event, require_setup, run_script
from checks.harness.wall_clock import create_clock_environment

MODE, SEED = os.environ.get("MODE", "cluster"), int(os.environ.get("SEED", "1"))
DURATION_SECONDS = float(os.environ.get("DURATION", "20"))
FAULTS = os.environ.get("FAULTS", "kill,pause,transfer,split,restart_all,partition").split(",")
PAYMENTS_PER_SECOND, INITIAL_BALANCE = 25, 100
ACCOUNTS = [f"{{account:{index}}}:balance" for index in range(40)]
# The forms of one family match each other's records.
FORMS = {
    "operations": ["exec", "exec", "execute", "old:execute"],
    "function": ["commit", "commit-read", "run", "run-read", "old:run"],
}
FAMILIES = {form: family for family, forms in FORMS.items() for form in forms}
RETRYABLE_CODES = {"DEADLOCK", "LOCK_TIMEOUT", "ABORTED", "UNAVAILABLE", "OVERLOADED", "TXN_TIMEOUT"}
PROXY_HOST = "127.0.0.2"
counts = Counter()


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class StallingProxy:
    """Forwards PROXY_HOST:port to 127.0.0.1:port."""

    def __init__(self, port, stall_probability):
        self.port, self.stall_probability = port, 0 if IS_CONTROL else stall_probability
        self.listener = socket.create_server((PROXY_HOST, port), backlog=512)
        start_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                client.close()
                continue
            start_thread(self.copy_bytes, client, server, self.stall_probability)
            start_thread(self.copy_bytes, server, client, 0)

    def copy_bytes(self, source, target, stall_probability):
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if random.random() < stall_probability:
                    counts["proxy stalls"] += 1
                    time.sleep(random.uniform(2, 12))
                target.sendall(data)
        # The server gets time to run the delayed input.
        time.sleep(1 if stall_probability else 0)
        with suppress(OSError):
            target.shutdown(socket.SHUT_WR)


class JavaClient:
    """Its hosts file resolves the servers' advertised name to the proxy."""

    def __init__(self, cluster, launcher, host):
        hosts_file = cluster.root / "hosts"
        hosts_file.write_text(f"{host} localhost\n")
        options = ["-Xmx256m", QUICK_JIT_OPTION, f"-Djdk.net.hosts.file={hosts_file}", "-cp", get_class_path(launcher)]
        command = ["java", *options, get_script_directory() / "PaymentCopies.java", cluster.format_addresses()]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.replies, self.lock = defaultdict(Future), threading.Lock()
        require_setup(self.process.stdout.readline() == "connected\n", "the Java client did not connect")
        start_thread(self.read_replies)

    def read_replies(self):
        for line in self.process.stdout:
            copy_id, _, reply = line.rstrip("\n").partition(" ")
            self.replies.pop(copy_id).set_result(reply)

    def call(self, copy_id, *fields):
        with self.lock:
            reply = self.replies[copy_id]
            print(copy_id, *fields, file=self.process.stdin, flush=True)
        try:
            return reply.result(90)
        except TimeoutError:
            return "HANG no result 90 s after a call with a timeout of 12 s"


class PaymentCluster(ProcessCluster):
    def __init__(self, server_count, launcher, clock_offset=0, port_offset=0):
        super().__init__(("abc" * server_count)[:server_count], 4, port_offset=port_offset)
        self.launcher, self.initial_clock_offset = launcher, clock_offset

    def create_server(self, zone=None):
        server = super().create_server(zone)
        server.address = f"localhost:{server.port}"
        server.clock_file = self.root / f"clock-{server.number}"
        server.clock_file.write_text(f"{self.initial_clock_offset:+d}")
        if self.initial_clock_offset or any("clock" in name for name in FAULTS):
            server.environment = create_clock_environment(server.clock_file)
        return server

    def format_seeds(self, server):
        return self.seeds if len(self.servers) > 1 else ""

    def call_until_success(self, *command):
        deadline = time.monotonic() + 90
        while True:
            try:
                with closing(random.choice(self.list_servers()).connect()) as connection:
                    if not isinstance(reply := connection.call(*command), RespError):
                        return reply
            except OSError as error:
                reply = error
            require_setup(time.monotonic() < deadline, f"{command[0]} still fails after 90 s: {reply}")
            time.sleep(0.2)


class Workload:
    def __init__(self, cluster):
        self.cluster, self.host, self.random = cluster, PROXY_HOST, random.Random(SEED)
        self.payments, self.copy_ids, self.clients = [], itertools.count(), {}
        self.is_finalized, self.is_running = MODE != "upgrade", True
        self.time_offset, self.observed_time = time.time() - time.monotonic(), 0

    def track_cluster_time(self):
        while self.is_running:
            with suppress(OSError), closing(random.choice(self.cluster.list_servers()).connect(1)) as connection:
                if isinstance(reply := connection.call("TIME"), list):
                    cluster_time = int(reply[0]) + int(reply[1]) / 1e6
                    self.time_offset = cluster_time - time.monotonic()
                    self.observed_time = max(self.observed_time, cluster_time)
            time.sleep(0.3)

    def create_payment(self):
        """Returns the delay, form and payment of each copy."""
        generator, index = self.random, len(self.payments)
        payer, payee = generator.sample(ACCOUNTS[: generator.choice([4, len(ACCOUNTS)])], 2)
        lifetime = generator.choice(["NONE", "PX", "PX"] + ["PXAT"] * 7 * self.is_finalized)
        seconds = generator.uniform(0.3, 5) if lifetime == "PXAT" else generator.uniform(5, 6)
        payment = SimpleNamespace(
            key=f"{generator.choice([payer, payee, ''])}:payment:{index}",
            counter=f"applied:{index}",
            payer=payer,
            payee=payee,
            amount=generator.randint(1, 150),
            lifetime=lifetime,
            milliseconds=int(1000 * (seconds + (time.monotonic() + self.time_offset) * (lifetime == "PXAT"))),
            is_finalized=self.is_finalized,
            start_time=time.monotonic(),
            replies=[],
        )
        payment.is_expired = lifetime == "PXAT" and self.observed_time and generator.random() < 0.05
        if payment.is_expired:
            payment.milliseconds = int(1000 * (self.observed_time - 1))
        families = generator.choice([["operations"]] * 4 + [["function"]] * 5 + [list(FORMS)])
        forms = [form for family in families for form in FORMS[family]]
        if "old" not in self.clients or lifetime == "PXAT":
            forms = [form for form in forms if not form.startswith("old:")]
        delays = [0, 0, generator.uniform(0, 1)]
        if lifetime == "PX":
            # Only a command has the minimum of an hour, and only on the new release.
            if self.is_finalized and generator.random() < 0.5:
                forms = [form for form in forms if form in ("exec", "commit", "commit-read")]
                delays.append(seconds + 3)
            else:
                forms = [form for form in forms if form not in ("exec", "commit", "commit-read")]
                delays[2] = generator.uniform(0, seconds / 2)
        else:
            delays += [max(0, seconds + generator.uniform(-0.3, 0.8)), seconds + generator.uniform(0.8, 5)]
        if generator.random() < 0.15 and lifetime == "PXAT":
            delays = [seconds + generator.uniform(-0.05, 0.02) for _ in range(3)] + [seconds + 1]
        payment.is_java_ttl = lifetime == "PX" and len(delays) == 3
        payment.forms = forms
        self.payments.append(payment)
        earlier = generator.choice(self.payments[-600:])
        copies = [(delay, generator.choice(forms), payment) for delay in delays]
        return [*copies, (0, generator.choice(earlier.forms), earlier)]

    def run(self, is_complete):
        queue, order, next_payment_time = [], itertools.count(), time.monotonic()
        with ThreadPoolExecutor(400) as pool:
            futures = []
            while queue or not is_complete.is_set():
                now = time.monotonic()
                if now >= next_payment_time and not is_complete.is_set():
                    next_payment_time = now + 1 / PAYMENTS_PER_SECOND
                    for delay, form, payment in self.create_payment():
                        heapq.heappush(queue, (now + delay, next(order), form, payment))
                while queue and queue[0][0] <= now:
                    futures.append(pool.submit(self.send_copy, *heapq.heappop(queue)[2:]))
                time.sleep(0.003)
            for future in futures:
                future.result()

    def send_copy(self, form, payment):
        copy_id, milliseconds = str(next(self.copy_ids)), payment.milliseconds
        if os.environ.get("MUTATION") and payment.lifetime == "PXAT":
            milliseconds = int(1000 * (time.monotonic() + self.time_offset + 1))
        if form in ("exec", "commit", "commit-read"):
            try:
                reply = self.send_commands(copy_id, form, payment, milliseconds)
            except OSError as error:
                reply = f"CONNECTION {error}"
        else:
            client, _, name = form.rpartition(":")
            fields = payment.key, payment.payer, payment.payee, payment.counter, payment.amount
            # A Java call with a TTL is protected only if it starts within the first half of it.
            start_deadline = payment.start_time + (milliseconds / 2000 if payment.lifetime == "PX" else 10**6)
            fields += payment.lifetime, milliseconds, int(start_deadline * 1e9)
            if (reply := self.clients[client or "new"].call(copy_id, name, *fields)) == "SKIPPED":
                return
        code, _, detail = reply.partition(" ")
        payment.replies.append((form, code, detail, copy_id, round(time.monotonic() - payment.start_time, 2)))
        counts[f"{form} {code}"] += 1

    def open_connection(self):
        connection = random.choice(self.cluster.list_servers()).connect(8)
        if self.host == PROXY_HOST:
            port = connection.socket.getpeername()[1]
            connection.close()
            connection.socket = socket.create_connection((PROXY_HOST, port), 8)
            connection.reader = connection.socket.makefile("rb")
        return closing(connection)

    def send_commands(self, copy_id, form, payment, milliseconds):
        lifetime = [] if payment.lifetime == "NONE" else [payment.lifetime, milliseconds]
        operations = ["ADDMIN", payment.payer, -payment.amount, 0, "ADD", payment.payee, payment.amount]
        operations += ["ADD", payment.counter, 1]
        with self.open_connection() as first, self.open_connection() as second:
            if form == "exec":
                return first.call("TXN.EXEC", payment.key, *lifetime, "TIMEOUT", 5000, *operations)
            read = ["GETFORUPDATE", payment.payer] if form == "commit-read" else []
            reply = first.call("TXN.BEGIN", "IDEMPOTENCY", payment.key, *lifetime, "DIGEST", payment.key, *read)
            if isinstance(reply, RespError):
                return reply
            connection = random.choice([first, second])
            if read and int(reply[1]) < payment.amount:
                reason = [f"declined by {copy_id}"] if payment.is_finalized else []
                reply = connection.call("TXN.DECLINE", reply[0], *reason)
                return "CONDITION_FAILED " + "".join(reason) if reply == "OK" else reply
            reply = connection.call("TXN.COMMIT", reply[0], *operations)
            return f"OK {copy_id}" if reply == "OK" else reply


class FaultInjector:
    def __init__(self, cluster, workload):
        self.cluster, self.workload, self.random = cluster, workload, random.Random(SEED)
        self.slow_clock_offset = 0

    def choose_server(self):
        return self.random.choice(self.cluster.list_servers())

    def inject_kill(self):
        server = self.choose_server()
        server.stop(self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        time.sleep(self.random.uniform(0, 3))
        server.start().wait_until_ready(120)

    def pause_process(self, process):
        process.send_signal(signal.SIGSTOP)
        time.sleep(self.random.uniform(0.5, 7))
        process.send_signal(signal.SIGCONT)

    def inject_pause(self):
        self.pause_process(self.choose_server().process)

    def inject_client_pause(self):
        self.pause_process(self.random.choice(list(self.workload.clients.values())).process)

    def inject_partition(self):
        server = self.choose_server()
        server.block_peers(self.cluster.servers)
        time.sleep(self.random.uniform(1, 6))
        server.block_peers([])

    def inject_transfer(self):
        shard_ids = ",".join(map(str, self.random.sample(range(1, 5), 2)))
        return self.cluster.run_command("transfer-leader", "--shards", shard_ids, "--server", self.random.randint(1, 3))

    def inject_split(self):
        return self.cluster.run_command("split", "--slot", self.random.randrange(1, 65536))

    def inject_wipe(self):
        self.cluster.wait_until_healthy(120)
        server = self.choose_server()
        server.erase_disk()
        server.start().wait_until_ready(120)
        self.cluster.wait_until_healthy(120)

    def inject_restart_all(self, clock_offset=None, is_reboot=False):
        for server in self.cluster.list_servers():
            server.stop()
            if is_reboot:
                server.delete_sync_counter()
        for server in self.cluster.list_servers():
            if clock_offset is not None:
                server.clock_file.write_text(f"{clock_offset:+d}")
            server.start()
        for server in self.cluster.list_servers():
            server.wait_until_ready(120)

    def inject_clock_restart(self):
        self.inject_restart_all(self.random.choice([-3600, -20, -5, 0, 5, 20, 3600]))

    def inject_slow_clock_reboot(self):
        self.slow_clock_offset -= 40
        self.inject_restart_all(self.slow_clock_offset, is_reboot=True)

    def inject_clock_step(self):
        self.choose_server().clock_file.write_text(f"{self.random.choice([-3600, -10, -3, 0, 3, 10, 3600]):+d}")

    def inject_faults(self, seconds, names):
        deadline = time.monotonic() + seconds
        for name in itertools.cycle(self.random.sample(names, len(names))):
            time.sleep(self.random.uniform(1, 3))
            if time.monotonic() > deadline:
                return
            if not IS_CONTROL:
                result = getattr(self, f"inject_{name}")()
                counts[f"fault {name}{' (command failed)' if result and result[0] else ''}"] += 1
                log_event(name, result or "")

    def replace_release(self, launcher):
        self.cluster.launcher = launcher
        for server in self.cluster.list_servers():
            server.stop(self.random.choice([signal.SIGKILL, signal.SIGTERM]))
            server.start().wait_until_ready(120)
            counts["fault release change"] += 1
            log_event("server", server.number, "runs", launcher)
            self.inject_faults(DURATION_SECONDS / 14, ["pause", "split", "partition", "client_pause"])

    def run(self):
        if MODE == "upgrade":
            for launcher in get_launcher(), os.environ["LAUNCHER_1_1"], get_launcher():
                self.replace_release(launcher)
            log_event(self.cluster.run_checked("upgrade finalize"))
            self.workload.is_finalized = True
        self.inject_faults(DURATION_SECONDS / (3 if MODE == "upgrade" else 1), FAULTS)


def list_payment_violations(payment, applied_count, outcome, is_record_required):
    commits = [reply for reply in payment.replies if reply[1] in ("OK", "DUPLICATE")]
    declines = [reply for reply in payment.replies if reply[1] == "CONDITION_FAILED"]
    # Release 1.1.0 stores no decline of a function, and its servers refuse a stored one.
    may_lack_decline = not payment.is_finalized and "run" in payment.forms
    if may_lack_decline:
        declines = [reply for reply in declines if reply[0] not in ("commit", "commit-read")]
    declines = [reply for reply in declines if reply[0] != "old:run"]
    stored_families = {FAMILIES[reply[0]] for reply in commits + declines}
    sent_families = {FAMILIES[form] for form in payment.forms}
    # A command's own commit reports its copy id, and runIdempotent the id that the record holds.
    winner_ids = {reply[2] for reply in commits if reply[1] == "OK" and reply[2] not in ("", "null")}
    rules = {
        "applied twice": applied_count > 1,
        "acknowledged but not applied": commits and not applied_count,
        "declined but applied": declines and applied_count,
        "applied although created after its expiry": payment.is_expired and applied_count,
        "two winning copies": len(winner_ids) > 1,
        "two decline messages": len({reply[2] for reply in declines if reply[2]}) > 1,
        "two requests share a record": len(stored_families) > 1,
        "record contradicts the writes": outcome and (outcome == "COMMITTED") != bool(applied_count),
        "record is missing": is_record_required and (applied_count or declines) and not outcome,
    }
    for form, code, *_ in payment.replies:
        allowed_codes = {"OK", "CONDITION_FAILED", "OUTCOME_UNKNOWN", "CONNECTION"}
        if form.startswith("commit"):
            allowed_codes |= RETRYABLE_CODES | {"DUPLICATE"}
        if (len(sent_families) > 1 and FAMILIES[form] not in stored_families) or (
            may_lack_decline and form.startswith("commit") and not applied_count
        ):
            allowed_codes.add("IDEMPOTENCY_MISMATCH")
        rules[f"unexpected {code} from {form}"] = code not in allowed_codes
    return [name for name, is_violated in rules.items() if is_violated]


def audit_payments(cluster, payments):
    violations, balances = [], dict.fromkeys(ACCOUNTS, INITIAL_BALANCE)
    # These locks wait for every undecided payment.
    actual_balances = cluster.call_until_success("TXN.BEGIN", "GETFORUPDATE", *ACCOUNTS)[1:]
    applied_counts = cluster.call_until_success("MGET", *(payment.counter for payment in payments))
    outcomes = cluster.call_until_success("MGET", *(payment.key for payment in payments))
    for payment, text, outcome in zip(payments, applied_counts, outcomes, strict=True):
        applied_count = int(text or 0)
        balances[payment.payer] -= applied_count * payment.amount
        balances[payment.payee] += applied_count * payment.amount
        is_required = payment.lifetime == "NONE" or (payment.lifetime == "PX" and not payment.is_java_ttl)
        for name in list_payment_violations(payment, applied_count, outcome, is_required):
            violations.append(name)
            if violations.count(name) <= 3:
                print(f"VIOLATION {name}: {applied_count=} {outcome=} {payment}")
    if list(map(int, actual_balances)) != list(balances.values()) or min(balances.values()) < 0:
        violations.append("wrong balances")
    log_event(f"{len(payments)} payments, {sum(map(bool, applied_counts))} applied, violations {Counter(violations)}")
    return violations


def audit_progress(workload):
    """After the faults, a new payment gets an outcome in every form and with every kind of lifetime."""
    violations = []
    for form, lifetime in itertools.product(["exec", "execute", "commit", "run"], ["NONE", "PX", "PXAT"]):
        deadline, has_outcome = time.monotonic() + 60, False
        while not has_outcome and time.monotonic() < deadline:
            payment = workload.create_payment()[0][2]
            payment.lifetime, payment.forms, payment.milliseconds = lifetime, [form], 5000
            payment.is_expired, payment.is_java_ttl = False, lifetime == "PX" and form in ("execute", "run")
            if lifetime == "PXAT":
                payment.milliseconds += 1000 * int(workload.cluster.call_until_success("TIME")[0])
            workload.send_copy(form, payment)
            has_outcome = any(reply[1] in ("OK", "CONDITION_FAILED") for reply in payment.replies)
        if not has_outcome:
            violations.append(f"no outcome for {form} with {lifetime}: {payment.replies}")
    return violations


def audit_feed(cluster, payments, cursor):
    """The feed has each applied payment once, and none with a timestamp after its expiry."""
    cluster.call_until_success("SET", "end-marker", 1)
    process, timestamps = cluster.start_command("changes", "--from", cursor), defaultdict(list)
    watchdog = threading.Timer(90, process.kill)
    watchdog.start()
    for line in process.stdout:
        commit = json.loads(line) if line.startswith("{") else {}
        for write in commit.get("writes", []):
            timestamps[write["key"]].append(commit["timestamp"])
        if "end-marker" in timestamps:
            break
    watchdog.cancel()
    process.kill()
    violations = []
    applied_counts = cluster.call_until_success("MGET", *(payment.counter for payment in payments))
    for payment, text in zip(payments, applied_counts, strict=True):
        if len(timestamps[payment.counter]) != int(text or 0):
            violations.append("feed differs from the store")
        if payment.lifetime == "PXAT" and max(timestamps[payment.counter], default=0) > 1000 * payment.milliseconds:
            print(f"VIOLATION committed after the expiry: {timestamps[payment.counter]} {payment}")
            violations.append("committed after the expiry")
    return violations


def read_feed_cursor(cluster):
    cluster.run_checked("feed", "--retention", "24h")
    process = cluster.start_command("changes")
    cursor = next(json.loads(line)["cursor"] for line in process.stdout if '"resolved"' in line)
    process.kill()
    return cursor


def repeat_after_restore(source, workload, backup_process):
    path = source.root / "backup"
    if backup_process:
        backup_process.terminate()
        log_event(backup_process.communicate()[0][-300:])
    else:
        source.run_checked("backup", path)
    for server in source.list_servers():
        server.stop()
    with PaymentCluster(3, get_launcher(), clock_offset=-3600, port_offset=100) as target:
        log_event(target.run_checked("restore", path))
        workload.cluster, workload.host = target, "127.0.0.1"
        workload.clients["new"].process.kill()
        workload.clients["new"] = JavaClient(target, get_launcher(), workload.host)
        payments = workload.payments
        forms = [random.choice([form for form in payment.forms if ":" not in form]) for payment in payments]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(workload.send_copy, forms, payments))
        return audit_progress(workload) + audit_payments(target, payments)


def check_promise():
    launcher = os.environ["LAUNCHER_1_1"] if MODE == "upgrade" else get_launcher()
    with PaymentCluster({"standalone": 1, "large": 5}.get(MODE, 3), launcher) as cluster:
        for server in cluster.list_servers():
            StallingProxy(server.port, 0.001)
            StallingProxy(server.port + 1, 0.03)
        cursor = read_feed_cursor(cluster)
        cluster.call_until_success("MSET", *(part for key in ACCOUNTS for part in (key, INITIAL_BALANCE)))
        workload, is_complete = Workload(cluster), threading.Event()
        is_continuous = os.environ.get("RESTORE") == "continuous"
        backup_process = is_continuous and cluster.start_command("backup", "--continuous", cluster.root / "backup")
        try:
            workload.clients["new"] = JavaClient(cluster, get_launcher(), PROXY_HOST)
            if MODE == "upgrade":
                workload.clients["old"] = JavaClient(cluster, launcher, PROXY_HOST)
            start_thread(workload.track_cluster_time)
            with ThreadPoolExecutor(1) as pool:
                load = pool.submit(workload.run, is_complete)
                try:
                    FaultInjector(cluster, workload).run()
                finally:
                    is_complete.set()
                load.result()
            violations = audit_progress(workload) + audit_payments(cluster, workload.payments)
            violations += audit_feed(cluster, workload.payments, cursor)
            violations += [server.describe_exit() for server in cluster.list_servers() if not server.is_running()]
            if os.environ.get("RESTORE"):
                violations += repeat_after_restore(cluster, workload, backup_process)
        finally:
            workload.is_running = False
            if backup_process:
                backup_process.kill()
            for client in workload.clients.values():
                client.process.kill()
        print(json.dumps(dict(sorted(counts.items()))))
        require_setup(counts["exec OK"] and counts["run CONDITION_FAILED"], "expected both commits and declines")
        copy_count = sum(len(payment.replies) for payment in workload.payments)
        return violations, f"{len(workload.payments)} payments, {copy_count} copies, {dict(Counter(violations))}"


run_script(check_promise)
