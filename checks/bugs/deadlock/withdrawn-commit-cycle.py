# resources: cpus=3 memory_gb=1.5 seconds=10

"""A withdrawn commit waits for one key alone, which hides its cycle through another key.

--control writes the same keys with SET instead of ADD, so the commit is not withdrawn.
"""
import asyncio, time

from checks.harness.async_resp import begin_transaction, run_async_script
from checks.harness.resp import get_outcome
from checks.harness.script import IS_CONTROL

OPERATION = "SET" if IS_CONTROL else "ADD"


async def measure_cycle(cluster, index):
    port = cluster.ports[index % 3]
    customer, merchant, fee = (f"{name}:{index}" for name in ("customer", "merchant", "fee"))
    unrelated = await begin_transaction(port, "GET", fee)
    refund = await begin_transaction(port, "GETFORUPDATE", merchant)
    payment = await begin_transaction(port, "GETFORUPDATE", customer)
    requests = [asyncio.create_task(
        payment.call("TXN.COMMIT", "SET", customer, 0, OPERATION, merchant, 490, OPERATION, fee, 10))]
    await asyncio.sleep(0.005)
    start_time = time.monotonic()
    requests.append(asyncio.create_task(refund.call("TXN.GETFORUPDATE", customer)))
    await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
    duration = time.monotonic() - start_time
    outcomes = [get_outcome(reply) for reply in await asyncio.gather(*requests)]
    for transaction in (unrelated, refund, payment):
        transaction.close()
    print(f"cycle {index}: payment {outcomes[0]}, refund {outcomes[1]} after {duration:.2f} s")
    return duration


async def run_case(cluster):
    await asyncio.sleep(2)
    durations = await asyncio.gather(*(measure_cycle(cluster, index) for index in range(12)))
    late_count = sum(duration > 2.2 for duration in durations)
    return late_count > 0, f"{late_count} of {len(durations)} cycles lasted over 2 s; longest {max(durations):.2f} s"


run_async_script(run_case, "--servers", 3, "--shards", 6)
