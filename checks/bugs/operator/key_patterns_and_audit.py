# resources: cpus=2 memory_gb=2 seconds=30 tmpfs

"""A user with key patterns gets no other key through either port, a backup or the feed, and the audit log shows it."""

import json
import tempfile
from pathlib import Path

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, get_outcome
from checks.harness.script import Result, run_script, wait_until

CARD_NUMBER = "4111-1111"
EXPECTED_EVENTS = {
    ("refunds", "user_added", "success"),
    ("refunds", "login", "success"),
    ("refunds", "login", "failure"),
    ("refunds", "access_denied", "denied"),
    ("refunds", "backup", "requested"),
    ("refunds", "feed_subscription", "requested"),
    ("refunds", "user_changed", "success"),
    ("admin", "restore", "requested"),
    ("admin", "set_feed_retention", "success"),
}


def read_events(directory: str) -> set[tuple[str, str, str]]:
    lines = [line for path in Path(directory).iterdir() for line in path.read_text().splitlines(keepends=True)]
    events = [json.loads(line) for line in lines if line.endswith("\n")]
    return {(event["user"], event["event"], event["result"]) for event in events}


def is_closed(connection: Connection) -> bool:
    try:
        connection.call("PING")
    except OSError:
        return True
    return False


def check_user(cluster: LocalCluster, log_directory: str) -> dict[str, object]:
    """Returns whether each promise holds."""
    users = Path(cluster.certificate_directory, "users")
    admin_options = ("--connect", cluster.addresses, "--tls-dir", users / "admin")
    add_user = ("certs", "add-user", "--dir", cluster.certificate_directory, "--name", "refunds")
    cluster.run_command(*add_user, "--role", "read-write", "--keys", "own*")
    cluster.run_command("feed", "--retention", "1h", *admin_options)
    password = (users / "refunds/password").read_text().strip()
    admin = Connection(cluster.ports[0], 60, cluster.create_tls_context("admin"))
    limited = Connection(cluster.ports[0], 60, cluster.create_tls_context())
    limited.call("AUTH", "refunds", "wrong")
    limited.call_until_success("AUTH", "refunds", password)
    cursor = limited.call_until_deadline("FEED.READ", "$")[0]
    admin.call_until_deadline("MSET", "own", 1, "card", CARD_NUMBER)
    commits = ""
    while "own" not in commits:
        cursor, lines = limited.call_until_deadline("FEED.READ", cursor, "BLOCK", 1000)
        commits += "".join(lines)
    program = cluster.start_java("LimitedClient.java", cluster.addresses, users / "refunds")
    results: dict[str, object] = {
        "Java": program.communicate(timeout=90)[0].split() == ["ERR", "ERR", "ERR", "ERR", "OK", "[own]"],
        "RESP": get_outcome(limited.call("GET", "card")) == "ERR" and limited.scan_keys() == {"own": "1"},
        "feed": "card" not in commits,
    }
    Path(log_directory, "audit.log").rename(Path(log_directory, "audit.log.1"))
    backup = Path(cluster.root, "refunds.backup")
    cluster.run_command("backup", "--connect", cluster.addresses, "--tls-dir", users / "refunds", backup)
    admin.call_until_deadline("DEL", "own", "card")
    refusal = cluster.run_command("restore", *admin_options, backup, check=False)[1]
    results["filtered backup"] = "pass --allow-partial" in refusal and not admin.scan_keys()
    cluster.run_command("restore", *admin_options, "--allow-partial", backup)
    results["backup"] = admin.scan_keys() == {"own": "1"}
    user_file = Path(cluster.certificate_directory, "server/users.txt")
    user_file.write_text(user_file.read_text().replace("keys=own*", "keys=other*"))
    results["disconnection"] = wait_until(lambda: is_closed(limited), 30)
    wait_until(lambda: read_events(log_directory) >= EXPECTED_EVENTS, 30)
    missing_events = EXPECTED_EVENTS - read_events(log_directory)
    results[f"events, missing {missing_events}"] = not missing_events
    results["rotation"] = "user_changed" in Path(log_directory, "audit.log").read_text()
    log_text = "".join(path.read_text() for path in Path(log_directory).iterdir())
    results["secrets"] = password not in log_text and CARD_NUMBER not in log_text
    return results


def check_promise() -> Result:
    with tempfile.TemporaryDirectory() as log_directory:
        options = ("--servers", 1, "--shards", 4, "--server-option", f"audit-log={log_directory}/audit.log")
        with LocalCluster(*options, uses_tls=True) as cluster:
            failures = [name for name, holds in check_user(cluster, log_directory).items() if not holds]
    return failures, f"failed checks: {failures}"


run_script(check_promise)
