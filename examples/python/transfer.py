"""Transfers and a deadlock with redis-py's defaults. The argument is a RESP port's HOST:PORT."""

import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis

SOURCE = "example:python:source"
TARGET = "example:python:target"
RETRYABLE_CODES = ("DEADLOCK", "LOCK_TIMEOUT", "ABORTED", "UNAVAILABLE", "OVERLOADED")
MAX_ATTEMPT_COUNT = 10


def create_payment_key() -> str:
    return f"example:python:payment:{uuid.uuid4()}"


def get_code(error: redis.RedisError) -> str:
    """Returns the first word of an error reply. Without a reply, the outcome is unknown."""
    return str(error).split()[0] if isinstance(error, redis.ResponseError) else "OUTCOME_UNKNOWN"


def transfer_in_one_request(client: redis.Redis, payment_key: str, amount: int) -> None:
    """Applies once per `payment_key`, however often it is sent."""
    operations = ["ADDMIN", SOURCE, -amount, 0, "ADD", TARGET, amount]
    client.execute_command("TXN.EXEC", payment_key, "EX", 86400, *operations)


def attempt_transfer(client: redis.Redis, payment_key: str, amount: int) -> str:
    # With the digest, DUPLICATE means that this transfer has committed, not another one.
    options = ["IDEMPOTENCY", payment_key, "EX", 86400, "DIGEST", f"{SOURCE} {TARGET} {amount}"]
    token, source, target = client.execute_command(
        "TXN.BEGIN", *options, "GETFORUPDATE", SOURCE, TARGET
    )
    try:
        if int(source) < amount:
            # Unlike TXN.ROLLBACK, this fails unless the reads were valid, and it is final.
            client.execute_command("TXN.DECLINE", token)
            return "DECLINED"
        writes = ["SET", SOURCE, int(source) - amount, "SET", TARGET, int(target) + amount]
        client.execute_command("TXN.COMMIT", token, *writes)
        return "OK"
    except Exception:
        with suppress(redis.RedisError):
            client.execute_command("TXN.ROLLBACK", token)
        raise


def transfer_after_reading(client: redis.Redis, payment_key: str, amount: int) -> str:
    """Returns OK, DECLINED or an error code. `payment_key` makes every retry safe."""
    is_unknown = False
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        try:
            return attempt_transfer(client, payment_key, amount)
        except redis.RedisError as error:
            code = get_code(error)
        if code == "DUPLICATE":
            return "OK"
        if code == "CONDITION_FAILED":
            # An earlier attempt has stored the decline.
            return "DECLINED"
        is_unknown |= code == "OUTCOME_UNKNOWN"
        if code not in (*RETRYABLE_CODES, "OUTCOME_UNKNOWN"):
            break
        time.sleep(0.01 * 2**attempt_index)
    return "OUTCOME_UNKNOWN" if is_unknown else code


def lock_and_commit(client: redis.Redis, token: str, key: str) -> str:
    try:
        client.execute_command("TXN.GETFORUPDATE", token, key)
        client.execute_command("TXN.COMMIT", token)
        return "OK"
    except redis.RedisError as error:
        return get_code(error)


def count_deadlock_victims(client: redis.Redis) -> int:
    tokens = [client.execute_command("TXN.BEGIN", "GETFORUPDATE", k)[0] for k in (SOURCE, TARGET)]
    with ThreadPoolExecutor() as threads:
        outcomes = threads.map(lock_and_commit, [client, client], tokens, [TARGET, SOURCE])
    return list(outcomes).count("DEADLOCK")


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit("usage: transfer.py HOST:PORT")
    client = redis.Redis.from_url(f"redis://{sys.argv[1]}", decode_responses=True)
    client.mset({SOURCE: 100, TARGET: 0})

    payment_key = create_payment_key()
    for _ in range(2):
        transfer_in_one_request(client, payment_key, 30)
    print("after a transfer and its resend:", *client.mget(SOURCE, TARGET))

    for _ in range(2):
        print("transfer of 50:", transfer_after_reading(client, create_payment_key(), 50))
    print("after both:", *client.mget(SOURCE, TARGET))

    print("deadlock victims:", count_deadlock_victims(client))


if __name__ == "__main__":
    main()
