# resources: cpus=3 memory_gb=1.5 seconds=10

"""A withdrawn commit's ADDMIN must wait for a pending debit, but its intent has no edge to that holder.

--control replaces the refund's ADDMIN with SET, whose intent conflicts with the pending debit.
"""
import asyncio, time

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.resp import get_outcome
from checks.harness.script import IS_CONTROL


async def measure_cycle(cluster, index):
    port = cluster.ports[index % 3]
    customer, merchant, fee = (f"{name}:{index}" for name in ("customer", "merchant", "fee"))
    payees = [f"payee:{index}:{number}" for number in range(50)]
    connection = await open_connection(port)
    await connection.call_checked("SET", merchant, 100)
    fee_reader = await begin_transaction(port, "GET", fee)
    payee_reader = await begin_transaction(port, "GET", payees[0])
    payout = await begin_transaction(port)
    credits = [part for key in (*payees, customer) for part in ("ADD", key, 1)]
    requests = [asyncio.create_task(payout.call("TXN.COMMIT", "ADDMIN", merchant, -60, 0, *credits))]
    await asyncio.sleep(0.6)
    refund = await begin_transaction(port, "GETFORUPDATE", customer)
    debit = ("SET", merchant, 40) if IS_CONTROL else ("ADDMIN", merchant, -60, 0)
    requests.append(asyncio.create_task(refund.call("TXN.COMMIT", "SET", customer, 50, *debit, "ADD", fee, 10,
                                                    "ADD", f"tax:{index}", 1)))
    await asyncio.sleep(0.6)
    # The payout's next attempt is its last, so it keeps the merchant's ADD lock while it waits for the customer.
    await payee_reader.call("TXN.ROLLBACK")
    start_time = time.monotonic()
    await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED, timeout=6)
    await fee_reader.call("TXN.ROLLBACK")
    await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
    duration = time.monotonic() - start_time
    outcomes = [get_outcome(reply) for reply in await asyncio.gather(*requests)]
    print(f"cycle {index}: payout {outcomes[0]}, refund {outcomes[1]} after {duration:.2f} s")
    return duration if "DEADLOCK" in outcomes else 0


async def run_case(cluster):
    await asyncio.sleep(2)
    durations = await asyncio.gather(*(measure_cycle(cluster, index) for index in range(6)))
    late_count = sum(duration > 3 for duration in durations)
    return late_count > 0, f"{late_count} of {len(durations)} cycles lasted over 3 s; longest {max(durations):.2f} s"


run_async_script(run_case, "--servers", 3, "--shards", 6)
