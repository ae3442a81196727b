"""Users with key patterns send allowed and forbidden requests under faults. Each reaches exactly its own keys."""

import json
import random
import re
import signal
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import Result, log_event, require_setup, wait_until

USERS, TAG_COUNT = ["alpha", "beta"], 5


class UserClient:
    """Commit n of a user puts one key with the user's name, and adds 1 to the user's count."""

    def __init__(self, cluster: LocalCluster, user: str, counts: Counter[str]) -> None:
        self.cluster, self.user, self.counts = cluster, user, counts
        self.other_user = USERS[1 - USERS.index(user)]
        self.context, self.is_running = cluster.create_tls_context(user), True
        self.started_count = self.acknowledged_count = self.feed_count = 0
        with closing(self.connect()) as connection:
            self.cursor = connection.call_until_success("FEED.READ", "$")[0]
        steps = (self.commit_next, self.send_forbidden, self.scan_keys, self.read_feed)
        self.threads = [threading.Thread(target=self.repeat_step, args=(step,), daemon=True) for step in steps]
        for thread in self.threads:
            thread.start()

    def connect(self) -> Connection:
        return Connection(random.choice(self.cluster.ports), 5, self.context)

    def repeat_step(self, step: Any) -> None:
        while self.is_running:
            with suppress(OSError), closing(self.connect()) as connection:
                for _ in range(30):
                    step(connection)
            time.sleep(0.05)

    def check_rule(self, is_satisfied: object, rule: str, detail: object) -> None:
        self.counts[rule if is_satisfied else f"VIOLATION {rule}"] += 1
        if not is_satisfied and self.counts[f"VIOLATION {rule}"] < 5:
            log_event("VIOLATION", rule, self.user, str(detail)[:300])

    def commit_next(self, connection: Connection) -> None:
        number = self.started_count = self.acknowledged_count + 1
        writes = ["SET", format_key(self.user, number), self.user, "ADD", f"{self.user}:count", 1]
        reply = connection.call("TXN.EXEC", f"{self.user}:record:{number}", *writes)
        self.check_rule(reply == "OK" or reply.code == "OUTCOME_UNKNOWN", "allowed commits", reply)
        self.acknowledged_count += reply == "OK"

    def send_forbidden(self, connection: Connection) -> None:
        """The allowed part of each request writes the key `partial`, which must never exist."""
        key = random.choice([format_key(self.other_user, random.randrange(1, 9)), f"{self.other_user}:count"])
        partial, record = f"{self.user}:partial", f"{self.user}:denied:{random.random()}"
        texts = [f"{name} {key}" for name in ("GET", "DEL", "INCR", "TTL", "PERSIST", "TXN.OUTCOME", "EXISTS")]
        texts += [f"MSET {partial} 1 {key} 1", f"MGET {partial} {key}", f"TXN.EXEC {key} SET {partial} 1"]
        texts += [f"TXN.EXEC {record} SET {partial} 1 {text}" for text in (f"IFEXISTS {key}", f"ADD {key} 1")]
        texts += [f"TXN.BEGIN {text} {key}" for text in ("GET", "GETFORUPDATE", "IDEMPOTENCY", "READONLY GET")]
        texts += [f"TXN.BEGIN READONLY SNAPSHOT first GET {key}"]
        replies = connection.call_pipeline(text.split() for text in random.sample(texts, 3))
        # A token's commands are forwarded if they arrive at another server.
        if not isinstance(reply := connection.call("TXN.BEGIN", "GET", partial), RespError):
            name, *rest = random.choice([f"TXN.GET {key}", f"TXN.COMMIT SET {partial} 1 DEL {key}"]).split()
            with closing(self.connect()) as second:
                replies.append(second.call(name, reply[0], *rest))
        for reply in replies:
            self.check_rule(isinstance(reply, RespError), "forbidden requests", reply)
        time.sleep(0.05)

    def scan_keys(self, connection: Connection) -> None:
        min_count, options = self.acknowledged_count, random.choice([[], [], ["SNAPSHOT", "first"]])
        reply = connection.call("TXN.BEGIN", "READONLY", *options)
        token, cursor, entries = reply[0], "", dict[str, str]()
        while cursor != "0" and not isinstance(reply, RespError):
            reply = connection.call("TXN.SCAN", token, "", (cursor or "0").encode("latin1"), "COUNT", 700)
            if not isinstance(reply, RespError):
                self.check_rule(self.other_user not in repr(reply), "pages", reply)
                cursor = reply[0]
                entries.update(zip(reply[1][::2], reply[1][1::2], strict=True))
        if cursor == "0":
            connection.call("TXN.ROLLBACK", token)
            count = int(entries.pop(f"{self.user}:count", 0))
            expected = {format_key(self.user, number): self.user for number in range(1, count + 1)}
            expected |= {f"{self.user}:record:{number}": "COMMITTED" for number in range(1, count + 1)}
            is_current = options or min_count <= count <= self.started_count
            self.check_rule(is_current and entries == expected, "scans", (count, entries.items() ^ expected.items()))
        time.sleep(0.5)

    def read_feed(self, connection: Connection) -> None:
        if not isinstance(reply := connection.call("FEED.READ", self.cursor, "BLOCK", 200), RespError):
            self.cursor = reply[0]
            for line in reply[1]:
                self.feed_count += 1
                expected = [format_key(self.user, self.feed_count), f"{self.user}:count"]
                expected.append(f"{self.user}:record:{self.feed_count}")
                keys = [write["key"] for write in json.loads(line)["writes"]]
                self.check_rule(sorted(keys) == sorted(expected), "feed commits", line)
        time.sleep(0.05)


def format_key(user: str, number: int) -> str:
    """Both users have keys in each hash tag."""
    return f"{{t{number % TAG_COUNT}}}:{user}:{number}"


def narrow_patterns(cluster: LocalCluster, client: UserClient) -> None:
    """Takes the tagged keys from a user with an open token. After 2 s, no connection may reach them."""
    key = format_key(client.user, 1)
    with closing(client.connect()) as connection:
        token = connection.call_until_success("TXN.BEGIN", "READONLY", "GET", key)[0]
        users_file = Path(cluster.certificate_directory, "server/users.txt")
        users_file.write_text(re.sub(rf"\{{\*\}}:{client.user}:\*,", "", users_file.read_text()))
        time.sleep(3)
        commands = [["GET", key], ["TXN.GET", token, key], ["TXN.SCAN", token, "{t1}", 0], ["SCAN", 0, "COUNT", 9999]]
        for command in commands:
            for port in cluster.ports:
                with closing(Connection(port, 20, client.context)) as second:
                    reply = second.call(*command)
                    is_hidden = isinstance(reply, RespError) or "{t" not in repr(reply) and client.user not in reply
                    client.check_rule(is_hidden, "requests after narrowing", (command, reply))
        with suppress(OSError):
            client.check_rule(connection.call("GET", key) != client.user, "requests after narrowing", "old connection")


def check_access(duration_seconds: int, seed: int) -> Result:
    counts: Counter[str] = Counter()
    generator = random.Random(seed)
    with LocalCluster("--servers", 3, "--shards", 4, "--server-option", "no-balancing=true", uses_tls=True) as cluster:
        admin_options = ("--connect", cluster.addresses, "--tls-dir", f"{cluster.certificate_directory}/users/admin")
        for user in USERS:
            options = ("--name", user, "--role", "read-write", "--keys", f"{{*}}:{user}:*,{user}:*")
            cluster.run_command("certs", "add-user", "--dir", cluster.certificate_directory, *options)
        cluster.run_command("feed", "--retention", "1h", *admin_options)
        time.sleep(2)
        clients = [UserClient(cluster, user, counts) for user in USERS]
        cluster.run_command("snapshot", "create", "--name", "first", *admin_options)
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            index, fault = generator.randrange(3), generator.choice(["kill", "pause", "split"])
            counts[fault] += 1
            if fault == "split":
                cluster.run_command("split", "--slot", generator.randrange(1, 65536), *admin_options, check=False)
            elif fault == "kill":
                cluster.stop_server(index)
                cluster.start_server(index)
            else:
                cluster.send_signal(index, signal.SIGSTOP)
                time.sleep(generator.uniform(0.5, 3))
                cluster.send_signal(index, signal.SIGCONT)
            time.sleep(4)
        for client in clients:
            target_count = client.acknowledged_count
            has_caught_up = wait_until(lambda: client.feed_count >= target_count, 30)  # noqa: B023
            client.check_rule(has_caught_up, "complete feeds", client.feed_count)
            client.is_running = False
        for thread in (thread for client in clients for thread in client.threads):
            thread.join()
        narrow_patterns(cluster, clients[0])
        require_setup(counts["scans"] and counts["forbidden requests"], f"no case: {counts}")
        return any("VIOLATION" in name for name in counts), str(dict(counts))
