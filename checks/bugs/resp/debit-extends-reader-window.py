"""A counter's readers block its adds for about a second at a time, so a plain ADD does not time out behind short holds.

Nine settlements repeatedly lock the counter for 300 ms, while one client sends refunds with a floor. --control omits the floor.
"""
from common import *

HOLD_SECONDS = 0.3


def check():
    with Cluster("--shards", 2, "--zone-rtt-ms", 4) as cluster:
        stop_event, add_outcomes, settlement_outcomes = threading.Event(), [], []
        assert Connection(cluster.ports[0]).call("SET", "merchant", 0) == "OK"

        def send_credits(port):
            connection = Connection(port)
            while not stop_event.wait(0.05):
                add_outcomes.append(get_outcome(connection.call("ADD", "merchant", 1)))

        def send_refunds():
            connection = Connection(cluster.ports[0])
            while not stop_event.wait(0.05):
                connection.call("ADD", "merchant", -1, *(() if IS_CONTROL else ("MIN", 0)))

        def run_settlements():
            connection = Connection(cluster.ports[0])
            while not stop_event.is_set():
                reply = connection.call("TXN.BEGIN", "GETFORUPDATE", "merchant")
                if not isinstance(reply, RespError):
                    stop_event.wait(HOLD_SECONDS)
                    reply = connection.call("TXN.COMMIT", reply[0], "SET", "merchant", 0)
                settlement_outcomes.append(get_outcome(reply))

        threads = [threading.Thread(target=send_credits, args=(port,), daemon=True) for port in cluster.ports]
        threads += [threading.Thread(target=function, daemon=True) for function in [send_refunds] + [run_settlements] * 9]
        for thread in threads:
            thread.start()
        time.sleep(20)
        stop_event.set()
        for thread in threads:
            thread.join()
        return add_outcomes.count("LOCK_TIMEOUT") > 6, (
            f"ADD: {dict(collections.Counter(add_outcomes))}; settlements: {dict(collections.Counter(settlement_outcomes))}")


run_script(check)
