# resources: cpus=3 memory_gb=1 seconds=15

"""A new TXN.EXEC that is answered well within its window commits, however long its connection has had back pressure.

One connection keeps 4,000 distinct payments outstanding for 11 s, and reads every reply at once. Their record TTL is 10 s,
so the window is 4.5 s. --control keeps 200 outstanding.
"""
import collections, os, threading, time

from checks.harness.local_cluster import LocalCluster
from checks.harness.resp import Connection, RespError
from checks.harness.script import IS_CONTROL, run_script

OUTSTANDING_COUNT = 200 if IS_CONTROL else int(os.environ.get("OUTSTANDING_COUNT", 4000))
RECORD_TTL_SECONDS = int(os.environ.get("RECORD_TTL_SECONDS", 10))
WINDOW_SECONDS = min(310, RECORD_TTL_SECONDS / 2 - 0.5)


def check_promise():
    with LocalCluster("--servers", 1, heap_mb=1024) as cluster:
        connection = Connection(cluster.ports[0])
        connection.call_until_success("SET", "ready", 1)
        permits, send_times = threading.Semaphore(OUTSTANDING_COUNT // 50), collections.deque()
        start_time = time.monotonic()

        def send_payments():
            for first_index in range(0, 10**9, 50):
                permits.acquire()
                send_times.append(time.monotonic())
                connection.send_commands(*(["TXN.EXEC", f"payment:{index}", "EX", RECORD_TTL_SECONDS, "ADD", f"customer:{index}", -10,
                                            "ADD", f"merchant:{index % 20}", 10] for index in range(first_index, first_index + 50)))

        threading.Thread(target=send_payments, daemon=True).start()
        reply_count, refusals = 0, []
        while time.monotonic() - start_time < WINDOW_SECONDS + 6.5:
            replies = [connection.read_reply() for _ in range(50)]
            latency = time.monotonic() - send_times.popleft()
            permits.release()
            reply_count += len(replies)
            refusals += [(time.monotonic() - start_time, latency, reply) for reply in replies
                         if isinstance(reply, RespError) and "too old" in reply and latency < WINDOW_SECONDS / 2]
        summary = f"{len(refusals)} of {reply_count} new payments were refused as late within half of their window of {WINDOW_SECONDS} s"
        if refusals:
            summary += "; the first at {:.1f} s, {:.2f} s after it was sent: {}".format(*refusals[0])
        return bool(refusals), summary


run_script(check_promise)
