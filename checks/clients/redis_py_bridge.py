"""The bridge to redis-py. bridge.py describes the protocol."""

import re
import sys
from concurrent.futures import ThreadPoolExecutor

import redis


def format_reply(reply: object) -> str:
    if isinstance(reply, list):
        return " ".join(map(format_reply, reply))
    return reply.decode() if isinstance(reply, bytes) else str(reply)


def run_commands(client: redis.Redis, commands: list[list[str]]) -> str:
    try:
        if len(commands) == 1:
            return f"REPLY {format_reply(client.execute_command(*commands[0]))}"
        pipeline = client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        replies = pipeline.execute(raise_on_error=False)
        if errors := [reply for reply in replies if isinstance(reply, Exception)]:
            raise errors[0]
        return f"REPLY {format_reply(replies[-1])}"
    except redis.ResponseError as error:
        # redis-py removes the code ERR from the message.
        has_code = re.match("[A-Z_]+ ", str(error))
        return f"ERROR {'' if has_code else 'ERR '}{error}"
    except redis.RedisError:
        return "DISCONNECTED"


def handle_request(client: redis.Redis, request_id: str, text: str) -> None:
    if text:
        result = run_commands(client, [command.split() for command in text.split(";")])
    else:
        client.connection_pool.disconnect()
        result = "REPLY"
    sys.stdout.buffer.write(f"{request_id} {result}\n".encode())
    sys.stdout.buffer.flush()


def main() -> None:
    clients: dict[str, redis.Redis] = {}
    with ThreadPoolExecutor(max_workers=64) as threads:
        for line in sys.stdin:
            request_id, client_id, port, *words = line.split()
            if client_id not in clients:
                clients[client_id] = redis.Redis("127.0.0.1", int(port))
            threads.submit(handle_request, clients[client_id], request_id, " ".join(words))


if __name__ == "__main__":
    main()
