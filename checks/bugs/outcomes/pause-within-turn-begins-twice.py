# resources: cpus=3 memory_gb=0.5 seconds=45

"""A repeated TXN.BEGIN IDEMPOTENCY must not get a token when its server is paused while it handles the command.

A lone server commits 200 payments whose records expire after 5 s. The client repeats them at once, and commits each one that gets a token.
Within 2 ms of the repeats, the server is paused for 6 s. This is tried up to 5 times. --control pauses it just before the repeats.
"""
import collections, os, signal, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError, create_expiry, encode_command, get_outcome
from checks.harness.script import IS_CONTROL, run_script

PAYMENT_COUNT = 200


def commit_payments(connection, balance_keys):
    """Reads the replies to TXN.BEGIN, commits under each token, and returns the counts of the final outcomes."""
    replies = [connection.read_reply() for _ in balance_keys]
    commits = [["TXN.COMMIT", reply[0], "ADD", key, 1] for key, reply in zip(balance_keys, replies) if isinstance(reply, list)]
    errors = [reply for reply in replies if isinstance(reply, RespError)]
    return collections.Counter(map(get_outcome, errors + connection.call_pipeline(commits)))


def check_promise():
    with LocalCluster("--servers", 1, "--shards", 1) as cluster:
        pid, connection = cluster.servers[0]["pid"], Connection(cluster.ports[0])
        for trial_index, delay_seconds in enumerate((0.001, 0.0005, 0.002, 0.0002, 0.001)):
            time.sleep(1.5)
            connection.call_until_success("SET", "key", 1)
            balance_keys = [f"balance:{trial_index}:{index}" for index in range(PAYMENT_COUNT)]
            request = b"".join(encode_command(["TXN.BEGIN", "IDEMPOTENCY", f"payment:{key}", *create_expiry(5)]) for key in balance_keys)
            start = time.monotonic()
            connection.socket.sendall(request)
            assert set(commit_payments(connection, balance_keys)) == {"OK"}, "a first copy failed"
            if IS_CONTROL:
                time.sleep(0.05)
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.05)
            connection.socket.sendall(request)
            repeat_seconds = time.monotonic() - start
            time.sleep(delay_seconds)
            os.kill(pid, signal.SIGSTOP)
            assert repeat_seconds < 2, f"the repeat was {repeat_seconds:.1f} s after the first copy"
            time.sleep(6)
            os.kill(pid, signal.SIGCONT)
            outcomes = commit_payments(connection, balance_keys)
            repeated_count = connection.call_until_success("MGET", *balance_keys).count("2")
            summary = (f"trial {trial_index + 1}: {repeated_count} of {PAYMENT_COUNT} payments applied twice; "
                       f"their repeats were sent {repeat_seconds:.2f} s after the first copies, and got {dict(outcomes)}")
            if repeated_count:
                return True, summary
        return False, summary


run_script(check_promise)
