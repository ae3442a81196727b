# resources: cpus=3 memory_gb=0.5 seconds=55

"""A resent TXN.EXEC must not apply again when its shard's leader is paused between reading the resend and preparing it.

A client sends 200 payments whose records expire after 5 s, and resends them at once after their replies. Within 2 ms of the resend,
the leader is paused for 6 s. This is tried up to 5 times. --replicated uses three servers, of which one is down.
--control pauses the leader just before the resend.
"""
import collections, os, signal, sys, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, create_expiry, encode_command, get_outcome
from checks.harness.script import IS_CONTROL, run_script, wait_or_fail

IS_REPLICATED = "--replicated" in sys.argv
PAYMENT_COUNT = 200


def check_promise():
    with LocalCluster("--servers", 3 if IS_REPLICATED else 1, "--shards", 1) as cluster:
        if IS_REPLICATED:
            cluster.send_signal(cluster.get_status()["shards"][1]["leader_id"] % 3, signal.SIGKILL)
        for trial_index, delay_seconds in enumerate((0.001, 0.0005, 0.002, 0.0002, 0.001)):
            wait_or_fail(lambda: cluster.get_status()["shards"][1]["leader_id"], 30, "a leader")
            leader_index = cluster.get_status()["shards"][1]["leader_id"] - 1
            leader_pid = cluster.servers[leader_index]["pid"]
            connection = Connection(cluster.ports[leader_index])
            connection.call_until_success("SET", "key", 1)
            balance_keys = [f"balance:{trial_index}:{index}" for index in range(PAYMENT_COUNT)]
            request = b"".join(encode_command(["TXN.EXEC", f"payment:{key}", *create_expiry(5), "ADD", key, 1]) for key in balance_keys)
            start = time.monotonic()
            connection.socket.sendall(request)
            assert {connection.read_reply() for _ in balance_keys} == {"OK"}, "a first copy failed"
            if IS_CONTROL:
                time.sleep(0.05)
                os.kill(leader_pid, signal.SIGSTOP)
                time.sleep(0.05)
            connection.socket.sendall(request)
            resend_seconds = time.monotonic() - start
            time.sleep(delay_seconds)
            os.kill(leader_pid, signal.SIGSTOP)
            assert resend_seconds < 2, f"the resend was {resend_seconds:.1f} s after the first copy"
            time.sleep(6)
            os.kill(leader_pid, signal.SIGCONT)
            outcomes = collections.Counter(get_outcome(connection.read_reply()) for _ in balance_keys)
            repeated_count = connection.call_until_success("MGET", *balance_keys).count("2")
            summary = (f"trial {trial_index + 1}: {repeated_count} of {PAYMENT_COUNT} payments applied twice; "
                       f"their resends were sent {resend_seconds:.2f} s after the first copies, and got {dict(outcomes)}")
            if repeated_count:
                return True, summary
        return False, summary


run_script(check_promise)
