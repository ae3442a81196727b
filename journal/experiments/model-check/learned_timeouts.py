"""Runs the replay check with 32 s of steady load before each fault, so that the servers have learned their timeouts.

Usage: PYTHONPATH=checks/bugs/history/checker python3 learned_timeouts.py ARGUMENTS_OF_REPLAY_CHECK
"""

import time
from typing import Any

import replay_check  # type: ignore[import-not-found, unused-ignore]


def sleep_between(injector: Any, minimum_seconds: float, maximum_seconds: float) -> None:
    if maximum_seconds != injector.maximum_quiet_seconds:
        time.sleep(injector.random.uniform(minimum_seconds, maximum_seconds))
        return
    cluster = injector.cluster
    print(
        [cluster.fetch_metrics(server_id, ("probekv_peer_suspicions",)) for server_id in cluster.server_ids], flush=True
    )
    time.sleep(32)


replay_check.ProxyFaultInjector.sleep_between = sleep_between
raise SystemExit(replay_check.main())
