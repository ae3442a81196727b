"""Sends a plain write to a key that a transaction keeps locked, so that its wait times out."""

import asyncio
import random

from .recorder import Recorder

# Shorter than a transaction's, because stock clients resend a command after 2 s.
PLAIN_LOCK_TIMEOUT_MS = 1_300


async def run_blocked_writes(recorder: Recorder) -> None:
    while recorder.is_running():
        key = f"{recorder.prefix}blocked:{recorder.allocate_id()}"
        async with recorder.open_session("blocked_write_holder") as holder:
            await holder.begin_transaction()
            if not (await holder.send_with_token("TXN.GETFORUPDATE", key)).error:
                async with recorder.open_session(
                    "blocked_write", lock_timeout_ms=PLAIN_LOCK_TIMEOUT_MS
                ) as writer:
                    await writer.send_commands([random.choice(["SET", "INCRBY"]), key, "1"])
            await holder.send_with_token("TXN.ROLLBACK")
        await asyncio.sleep(0.02)
