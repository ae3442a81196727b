"""Locks keys in ascending order, with rollbacks and lock timeouts. No cycle can form."""

import asyncio
import random

from .recorder import Recorder

KEY_COUNT = 10


async def run_ordered_locking(recorder: Recorder) -> None:
    while recorder.is_running():
        timeout_ms = random.choice([100, 300, 600])
        async with recorder.open_session("ordered", lock_timeout_ms=timeout_ms) as session:
            await session.begin_transaction("LOCKTIMEOUT", str(timeout_ms))
            for index in sorted(random.sample(range(KEY_COUNT), random.randint(2, 4))):
                read = random.choice(["TXN.GET", "TXN.GETFORUPDATE", "TXN.GETFORUPDATE"])
                await session.send_with_token(read, f"{recorder.prefix}ordered:{index}")
            if random.random() < 0.02:
                # Long enough for the detector to treat the locks as stalled.
                await asyncio.sleep(0.4)
            await session.send_with_token(random.choice(["TXN.COMMIT", "TXN.ROLLBACK"]))
        await asyncio.sleep(0.02)
