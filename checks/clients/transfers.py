"""The ways in which an application moves money. Each returns an error code, or "" for success."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from ..history import UNKNOWN_CODES
from .bridge import Client

RETRYABLE_CODES = ("DEADLOCK", "ABORTED", "UNAVAILABLE", "OVERLOADED")
MAX_ATTEMPT_COUNT = 100


@dataclass(frozen=True)
class Transfer:
    key: str
    source: str
    target: str
    amount: int

    def format_adds(self) -> str:
        return f"ADDMIN {self.source} {-self.amount} 0 ADD {self.target} {self.amount}"


Sender = Callable[[Client, Transfer], Awaitable[str]]


async def send_exec(client: Client, transfer: Transfer) -> str:
    return (await client.send_commands(f"TXN.EXEC {transfer.key} {transfer.format_adds()}")).code


async def send_exec_pipeline(client: Client, transfer: Transfer) -> str:
    """Sends the transfer as two halves, each with its own idempotency key."""
    half = Transfer(transfer.key, transfer.source, transfer.target, transfer.amount // 2)
    commands = [f"TXN.EXEC {half.key}:{index} {half.format_adds()}" for index in range(2)]
    return (await client.send_commands(*commands)).code


async def send_commit_pipeline(client: Client, transfer: Transfer) -> str:
    """Has no idempotency key. Only the reply to TXN.COMMIT, the last one, states the outcome."""
    begin = await client.send_commands("TXN.BEGIN")
    if begin.code:
        return begin.code
    token = begin.words[0]
    commit = f"TXN.COMMIT {token} {transfer.format_adds()}"
    return (await client.send_commands("PING", commit)).code


async def send_interactive(client: Client, transfer: Transfer, options: str = "") -> str:
    """Reads the balances one at a time, with up to 1 ms between commands."""
    begin = await client.send_commands(f"TXN.BEGIN {options}GETFORUPDATE {transfer.source}")
    if begin.code:
        return begin.code
    token, source = begin.words
    await asyncio.sleep(random.uniform(0, 0.001))
    result = await client.send_commands(f"TXN.GETFORUPDATE {token} {transfer.target}")
    if not result.code:
        await asyncio.sleep(random.uniform(0, 0.001))
        result = await client.send_commands(
            f"TXN.COMMIT {token} SET {transfer.source} {int(source) - transfer.amount} "
            f"SET {transfer.target} {int(result.words[0]) + transfer.amount}"
        )
    if result.code:
        await client.send_commands(f"TXN.ROLLBACK {token}")
    return result.code


async def send_idempotent(client: Client, transfer: Transfer) -> str:
    code = await send_interactive(client, transfer, f"IDEMPOTENCY {transfer.key} ")
    return "" if code == "DUPLICATE" else code


async def retry_transfer(sender: Sender, client: Client, transfer: Transfer) -> str:
    """Retries after aborts, and after unknown outcomes if `sender` has an idempotency key."""
    is_idempotent = sender in IDEMPOTENT_SENDERS
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        code = await sender(client, transfer)
        if code not in RETRYABLE_CODES and not (is_idempotent and code in UNKNOWN_CODES):
            break
        await asyncio.sleep(random.uniform(0, 0.002 * attempt_index))
    return code


IDEMPOTENT_SENDERS: list[Sender] = [send_exec, send_exec_pipeline, send_idempotent]
SENDERS: list[Sender] = [*IDEMPOTENT_SENDERS, send_interactive, send_commit_pipeline]
