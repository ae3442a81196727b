"""Runs the transfers of checks.packages, whose transfers.py describes the protocol."""

import sys
from concurrent.futures import ThreadPoolExecutor

from probekv import Client, Operations, ProbeKvError, Transaction, TransactionOptions


def send_transfer(client: Client, kind: str, key: str, source: str, target: str, amount: int, attempts: int) -> None:
    options = TransactionOptions(max_attempts=attempts or None)

    def move_money(txn: Transaction) -> None:
        balance = txn.get_int(source, for_update=True)
        if balance < amount:
            txn.decline("insufficient funds")
        txn.put_int(source, balance - amount).put_int(target, txn.get_int(target, for_update=True) + amount)
        txn.add(f"{key}:count", 1)

    if kind == "EXECUTE":
        client.execute(key, Operations().add(source, -amount, 0).add(target, amount).add(f"{key}:count", 1), options)
    elif kind == "IDEMPOTENT":
        client.run_idempotent(key, move_money, options)
    else:
        client.run_transaction(move_money, options)


def handle_request(client: Client, request_id: str, words: list[str]) -> None:
    result = "REPLY"
    try:
        if words:
            send_transfer(client, words[0], words[1], words[2], words[3], int(words[4]), int(words[5]))
        else:
            client.close()
    except ProbeKvError as error:
        result = f"ERROR {error.code} {error.get_own_code()} {error.detail}"
    except Exception as error:
        result = f"ERROR EXCEPTION {error!r}"
    sys.stdout.buffer.write(f"{request_id} {result}\n".encode())
    sys.stdout.buffer.flush()


def main() -> None:
    clients: dict[str, Client] = {}
    with ThreadPoolExecutor(max_workers=64) as threads:
        for line in sys.stdin:
            request_id, client_id, ports, *words = line.split()
            if client_id not in clients:
                clients[client_id] = Client(
                    [f"127.0.0.1:{port}" for port in ports.split(",")],
                    failover_timeout_seconds=float(sys.argv[1]),
                    routes_to_leaders="," in ports,
                )
            threads.submit(handle_request, clients[client_id], request_id, words)


if __name__ == "__main__":
    main()
