"""One pause of a server in a healthy cluster must not give a delayed TXN.EXEC a new window.

A client pipelines 100 pairs to server 1: a read of a customer and of a session key with a TTL, and that customer's payment with a record TTL
of 5 s. Within 2 ms, server 1 is paused for 8 s. The client resends the payments through server 2. This is tried up to 12 times.
--control pauses the server just before the pipeline.
"""
from common import *

PAYMENT_COUNT = 100


def check_promise():
    with Cluster("--shards", 6) as cluster:
        pid, other = cluster.servers[0]["pid"], Connection(cluster.ports[1])
        for trial_index, delay_seconds in enumerate((0.001, 0.0005, 0.002) * 4):
            wait_until(lambda: any(shard["leader_id"] == 1 for shard in cluster.get_status()["shards"][1:]), 90, "a leadership of server 1")
            paused = Connection(cluster.ports[0])
            names = [f"{{{trial_index}:{index}}}" for index in range(PAYMENT_COUNT)]
            paused.call_until_success("MSET", *(part for name in names for part in (f"{name}:customer", "active")))
            paused.call_pipeline([["SET", f"{name}:session", 1, "EX", 4] for name in names])
            time.sleep(0.1)
            payments = [["TXN.EXEC", f"{name}:payment", "EX", 5, "IFEQ", f"{name}:customer", "active", "ADD", f"{name}:paid", 1] for name in names]
            request = b"".join(encode_command(["TXN.BEGIN", "GET", f"{name}:session", f"{name}:customer"]) + encode_command(payment)
                               for name, payment in zip(names, payments))
            if IS_CONTROL:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.05)
            start = time.monotonic()
            paused.socket.sendall(request)
            time.sleep(delay_seconds)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(1)
            resend_seconds = time.monotonic() - start
            resend_outcomes = collections.Counter(map(get_outcome, other.call_pipeline(payments)))
            assert resend_seconds < 2, f"the resend was {resend_seconds:.1f} s after the first copy"
            time.sleep(7)
            os.kill(pid, signal.SIGCONT)
            outcomes = collections.Counter(map(get_outcome, [paused.read_reply() for _ in range(2 * PAYMENT_COUNT)][1::2]))
            paused.close()
            repeated_count = other.call_until_success("MGET", *(f"{name}:paid" for name in names)).count("2")
            summary = (f"trial {trial_index + 1}: {repeated_count} of {PAYMENT_COUNT} payments applied twice; the resends after "
                       f"{resend_seconds:.1f} s got {dict(resend_outcomes)}, and the first copies {dict(outcomes)}")
            if repeated_count:
                return True, summary
        return False, summary


run_script(check_promise)
