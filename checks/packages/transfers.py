"""Transfers through a package's bridge, and their audit.

The lines are those of checks.clients.bridge. PORT may be a comma-separated list, and then the client routes to leaders.
The only command is `KIND KEY SOURCE TARGET AMOUNT MAX_ATTEMPTS`, where 0 attempts means no limit. A transfer also
adds 1 to KEY:count. The words of an error are its code, its own code and its detail.
"""

import secrets
from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum, auto

from checks.clients.bridge import Client, Result
from checks.harness.resp import Connection


class Kind(StrEnum):
    EXECUTE = auto()
    IDEMPOTENT = auto()
    TRANSACTION = auto()


@dataclass
class Transfer:
    kind: Kind
    source: str
    target: str
    amount: int
    key: str = field(default_factory=lambda: secrets.token_hex(8))
    # The code of each call, which is empty for a success.
    codes: list[str] = field(default_factory=list)

    async def send(self, client: Client, max_attempts: int = 0) -> Result:
        command = f"{self.kind.name} {self.key} {self.source} {self.target} {self.amount} {max_attempts}"
        result = await client.send_commands(command)
        assert result.code not in ("EXCEPTION", "ERR") or max_attempts, f"{client.bridge.name}: {self}: {result}"
        self.codes.append(result.code)
        return result

    def list_allowed_counts(self) -> list[int]:
        known_codes = set(self.codes) - {"OUTCOME_UNKNOWN"}
        assert len(known_codes) <= 1, f"the repeats of {self} had different outcomes"
        return [0, 1] if not known_codes else [1] if known_codes == {""} else [0]


def create_accounts(port: int, count: int, balance: int) -> list[str]:
    accounts = [secrets.token_hex(8) for _ in range(count)]
    Connection(port).call_until_success("MSET", *(word for account in accounts for word in (account, balance)))
    return accounts


def audit_transfers(port: int, accounts: list[str], initial_balance: int, transfers: list[Transfer]) -> None:
    """Reads one snapshot without the packages. Each result must be true, and the balances must match the transfers."""
    reply = Connection(port).call_until_success("MGET", *accounts, *(f"{item.key}:count" for item in transfers))
    values = [int(value or 0) for value in reply]
    expected = Counter(dict.fromkeys(accounts, initial_balance))
    for transfer, count in zip(transfers, values[len(accounts) :], strict=True):
        assert count in transfer.list_allowed_counts(), f"{transfer} was applied {count} times"
        expected.update({transfer.source: -count * transfer.amount, transfer.target: count * transfer.amount})
    balances = dict(zip(accounts, values, strict=False))
    assert balances == dict(expected), f"the balances are {balances}, expected {expected}"
    assert min(balances.values()) >= 0, f"a balance is negative: {balances}"
