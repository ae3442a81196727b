"""A lock that a forked process can use."""

import os
import threading


class ProcessLock:
    """Each process has its own lock. A child would otherwise inherit one that a thread of its parent holds."""

    def __init__(self) -> None:
        self._locks_by_pid: dict[int, threading.Lock] = {}

    def get_lock(self) -> threading.Lock:
        return self._locks_by_pid.setdefault(os.getpid(), threading.Lock())
