"""Runs payments on local servers that are paused at random, as by steal time, and prints their load control.

Usage: uneven_servers.py LAUNCHER DIRECTORY [options] [-- options of probekv bench]
See journal/bugs/stripes-inflated-the-pool.md.
"""

from __future__ import annotations

import argparse
import collections
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from typing import Any

SAMPLE_SECONDS = 2
MEAN_STEAL_SECONDS = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    parser.add_argument("launcher")
    parser.add_argument("directory")
    parser.add_argument("--servers", default="6")
    parser.add_argument("--shards", default="24")
    parser.add_argument("--zone-rtt-ms", default="10")
    parser.add_argument("--base-port", default="13000")
    parser.add_argument("--steal", default="0.1", help="shares of time, repeated over the servers")
    parser.add_argument("--pause", action="append", default=[], metavar="SECOND:SECONDS:ID,ID")
    parser.add_argument("bench_options", nargs="*")
    return parser.parse_intermixed_args()


def pause_server(
    pid: int, steal_share: float, pauses: list[tuple[float, float]], start_seconds: float, stopped: threading.Event
) -> None:
    while not stopped.is_set():
        elapsed_seconds = time.time() - start_seconds
        pause_seconds = random.expovariate(1 / MEAN_STEAL_SECONDS) if steal_share else 0
        if pauses and elapsed_seconds >= pauses[0][0]:
            pause_seconds = pauses.pop(0)[1]
        if pause_seconds:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(pause_seconds)
            os.kill(pid, signal.SIGCONT)
        mean_run_seconds = MEAN_STEAL_SECONDS * (1 - steal_share) / steal_share if steal_share else 0.01
        time.sleep(random.expovariate(1 / mean_run_seconds))


def read_metrics(server: dict[str, Any]) -> tuple[Any, Any] | None:
    """Returns the counters and gauges of server, or None while it is paused."""
    try:
        text = urllib.request.urlopen(f"http://{server['http_address']}/metrics", timeout=0.3).read().decode()
    except OSError:
        return None
    counters: Any = collections.Counter()
    gauges: Any = collections.Counter()
    for name, tags, value in re.findall(r"(?m)^probekv_(\w+)(\{.*\})? (\S+)$", text):
        tag = dict(re.findall(r'(\w+)="([^"]*)"', tags))
        if name == "user_attempts_total" and tag["result"] == "committed":
            counters["committed_" + tag["label"][:5]] += float(value)
        elif name in ("load_refusals_total", "transactions_aborted_total"):
            counters[tag.get("rule") or tag["code"]] += float(value)
        elif name == "deadlock_probes_total" and tag["result"] == "dropped":
            counters["dropped_probes"] += float(value)
        elif name.startswith("permits_"):
            gauges[name.replace("permits", tag["pool"])] += float(value)
        elif name == "lock_waiters":
            gauges["waiters"] += float(value)
        elif name == "loop_repair_backoff_seconds":
            gauges["backoff_ms"] += 1000 * float(value)
    return counters, gauges


def print_samples(servers: list[dict[str, Any]], bench: subprocess.Popen[bytes], start_seconds: float) -> None:
    previous_counters: dict[int, Any] = {}
    while bench.poll() is None:
        time.sleep(SAMPLE_SECONDS - (time.time() - start_seconds) % SAMPLE_SECONDS)
        rates: Any = collections.Counter()
        gauges: Any = collections.Counter()
        for server in servers:
            if metrics := read_metrics(server):
                rates += metrics[0] - previous_counters.get(server["id"], metrics[0])
                gauges += metrics[1]
                previous_counters[server["id"]] = metrics[0]
        fields = [f"{name}={value / SAMPLE_SECONDS:.0f}" for name, value in sorted(rates.items())]
        fields += ["|"] + [f"{name}={value:.0f}" for name, value in sorted(gauges.items())]
        print(f"{time.time() - start_seconds:3.0f}", *fields, flush=True)


def main() -> None:
    arguments = parse_arguments()
    cluster = [arguments.launcher, "cluster"]
    options = ["--dir", arguments.directory, "--loops", "1", "--heap-mb", "768"]
    for name in ("servers", "shards", "zone_rtt_ms", "base_port"):
        options += ["--" + name.replace("_", "-"), getattr(arguments, name)]
    subprocess.run(cluster + ["start"] + options, check=True, stdout=subprocess.DEVNULL)
    with open(arguments.directory + "/cluster.json") as file:
        servers = json.load(file)["servers"]
    stopped, threads = threading.Event(), []
    try:
        addresses = ",".join(server["address"] for server in servers)
        bench = subprocess.Popen([arguments.launcher, "bench", "--connect", addresses] + arguments.bench_options)
        start_seconds = time.time()
        shares = [float(share) for share in arguments.steal.split(",")]
        for index, server in enumerate(servers):
            fields = [pause.split(":") for pause in arguments.pause]
            pauses = [(float(at), float(length)) for at, length, ids in fields if str(server["id"]) in ids.split(",")]
            thread_arguments = (server["pid"], shares[index % len(shares)], pauses, start_seconds, stopped)
            threads.append(threading.Thread(target=pause_server, args=thread_arguments))
            threads[-1].start()
        print_samples(servers, bench, start_seconds)
    finally:
        stopped.set()
        for thread in threads:
            thread.join()
        subprocess.run(cluster + ["stop", "--dir", arguments.directory], stdout=subprocess.DEVNULL)
        shutil.rmtree(arguments.directory)


main()
