"""Prints the rate of payments from one process, and checks their sum.

Usage: benchmark.py ADDRESSES execute|run_idempotent THREAD_COUNT SECONDS
"""

import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from probekv import Client, Operations, Transaction, TransactionOptions

CUSTOMER_COUNT, MERCHANT_COUNT = 100_000, 100


def pay_merchant(client: Client, call_name: str, run_id: str, payment_id: str) -> None:
    customer = f"{{{run_id}:customer:{random.randrange(CUSTOMER_COUNT)}}}"
    # The busiest merchant gets a fifth of the payments.
    merchant = f"{run_id}:merchant:{int(random.random() ** 3 * MERCHANT_COUNT)}"

    def move_money(txn: Transaction) -> None:
        txn.put_int(customer, txn.get_int(customer) - 1).add(merchant, 1)

    if call_name == "execute":
        client.execute(customer + payment_id, Operations().add(customer, -1, -(10**9)).add(merchant, 1))
    else:
        client.run_idempotent(customer + payment_id, move_money, TransactionOptions(initial_locks=[customer]))


def main() -> None:
    if len(sys.argv) != 5 or sys.argv[2] not in ("execute", "run_idempotent"):
        sys.exit(__doc__)
    addresses, call_name, thread_count, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3]), float(sys.argv[4])
    run_id, start_time = uuid.uuid4().hex[:8], time.monotonic()
    with Client(addresses) as client, ThreadPoolExecutor(thread_count) as threads:

        def run_worker(index: int) -> int:
            count = 0
            while time.monotonic() - start_time < seconds:
                pay_merchant(client, call_name, run_id, f":{index}:{count}")
                count += 1
            return count

        payment_count = sum(threads.map(run_worker, range(thread_count)))
        rate, cpu_micros = payment_count / (time.monotonic() - start_time), 1e6 * time.process_time() / payment_count
        total = sum(client.get_int(f"{run_id}:merchant:{index}") for index in range(MERCHANT_COUNT))
    if total != payment_count:
        sys.exit(f"the merchants have {total} after {payment_count} payments")
    print(f"Python {call_name} x{thread_count}: {rate:.0f} payments/s, {cpu_micros:.0f} us of client CPU each")


if __name__ == "__main__":
    main()
