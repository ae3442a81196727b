"""Transfers under dropped connections, and under kills and pauses of servers."""

import asyncio
import random
import signal
from collections import Counter

from checks.clients.bridge import Bridge, Client
from checks.clients.proxy import Drop, Point, open_proxy
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import log_event

from .transfers import Kind, Transfer, audit_transfers, create_accounts

WORKERS_PER_CLIENT = 6
# Every worker must finish this many transfers in each phase, so none can stay blocked on a failed server.
TRANSFERS_PER_PHASE = 12
PHASE_TIMEOUT_SECONDS = 180


async def send_until_known(transfer: Transfer, client: Client) -> None:
    """Repeats an idempotent call whose retries have timed out, as an application does."""
    while (await transfer.send(client)).code == "OUTCOME_UNKNOWN" and transfer.kind != Kind.TRANSACTION:
        pass


async def check_drops(bridge: Bridge, ports: list[int]) -> int:
    """Drops a connection at every point of every request of each kind of call. Returns the number of drops."""
    accounts = create_accounts(ports[0], 2, 1000)
    transfers = []

    async def send_transfer(kind: Kind, drop: Drop) -> bool:
        transfer = Transfer(kind, accounts[0], accounts[1], 1)
        transfers.append(transfer)
        async with (
            open_proxy([("127.0.0.1", port) for port in random.sample(ports, len(ports))], drop) as proxy,
            bridge.open_client(proxy.port) as client,
        ):
            await transfer.send(client)
        allowed_codes = ["", "OUTCOME_UNKNOWN"] if kind == Kind.TRANSACTION else [""]
        assert transfer.codes[0] in allowed_codes, f"{bridge.name}: {transfer} with {drop}"
        return proxy.has_dropped

    drop_count = 0
    for kind in Kind:
        for point in Point:
            request_index = 0
            while await send_transfer(kind, Drop(request_index, point)):
                request_index += 1
            assert request_index > 0, f"{bridge.name}: no connection of {kind} was dropped at {point}"
            drop_count += request_index
    audit_transfers(ports[0], accounts, 1000, transfers)
    return drop_count


async def check_server_faults(bridges: list[Bridge], cluster: LocalCluster) -> str:
    """Kills one server and then pauses another under transfers of all bridges. Returns a summary."""
    initial_balance = 100
    accounts = create_accounts(cluster.ports[0], 40, initial_balance)
    clients = [Client(bridge, f"faults {','.join(map(str, cluster.ports))}") for bridge in bridges] * WORKERS_PER_CLIENT
    transfers: list[Transfer] = []
    finished_counts = [0] * len(clients)
    is_stopping = False

    async def run_worker(index: int) -> None:
        while not is_stopping:
            source, target = random.sample(accounts, 2)
            transfer = Transfer(random.choice(list(Kind)), source, target, random.randint(1, 60))
            transfers.append(transfer)
            await send_until_known(transfer, clients[index])
            if transfer.kind != Kind.TRANSACTION and random.random() < 0.2:
                # The repeat goes through the other language.
                await send_until_known(transfer, clients[index - 1])
            finished_counts[index] += transfer.codes[-1] in ("", "CONDITION_FAILED")
            await asyncio.sleep(0.02)

    async def wait_for_progress(phase: str) -> None:
        targets = [count + TRANSFERS_PER_PHASE for count in finished_counts]
        async with asyncio.timeout(PHASE_TIMEOUT_SECONDS):
            while any(map(int.__lt__, finished_counts, targets)):
                await asyncio.sleep(0.05)
        log_event(f"Every worker has advanced {phase}")

    async with asyncio.TaskGroup() as tasks:
        for index in range(len(clients)):
            tasks.create_task(run_worker(index))
        await wait_for_progress("before the faults")
        await asyncio.to_thread(cluster.stop_server, 0)
        await wait_for_progress("after the kill")
        await asyncio.to_thread(cluster.start_server, 0)
        await asyncio.to_thread(cluster.wait_until_ready, 0)
        log_event("The killed server is ready again")
        cluster.send_signal(1, signal.SIGSTOP)
        await wait_for_progress("during the pause")
        cluster.send_signal(1, signal.SIGCONT)
        await wait_for_progress("after the pause")
        is_stopping = True
    audit_transfers(cluster.ports[2], accounts, initial_balance, transfers)
    codes = Counter(f"{item.kind} {code or 'OK'}" for item in transfers for code in item.codes)
    return ", ".join(f"{count} {name}" for name, count in sorted(codes.items()))
