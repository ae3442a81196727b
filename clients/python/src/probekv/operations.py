"""Writes and conditions, and the encoding of their arguments."""

import math
import re
from collections.abc import Sequence
from typing import Self

# A key or a value. Text is stored as UTF-8.
Data = str | bytes

_INTEGER = re.compile(rb"0|-?[1-9][0-9]{0,18}")


def encode_data(data: Data) -> bytes:
    if isinstance(data, str):
        return data.encode()
    if not isinstance(data, bytes):
        raise TypeError(f"expected str or bytes, got {type(data).__name__}")
    return data


def encode_keys(keys: Sequence[Data]) -> list[bytes]:
    if isinstance(keys, str | bytes):
        raise TypeError("expected a sequence of keys, got one key")
    return [encode_data(key) for key in keys]


def encode_integer(value: int) -> bytes:
    if isinstance(value, bool) or not isinstance(value, int):
        raise TypeError(f"expected int, got {type(value).__name__}")
    if not -(2**63) <= value < 2**63:
        raise ValueError(f"{value} is outside the range of a signed 64-bit integer")
    return b"%d" % value


def encode_milliseconds(seconds: float) -> bytes:
    return encode_integer(math.ceil(seconds * 1000))


def decode_text(value: bytes | None) -> str | None:
    return None if value is None else value.decode()


def decode_integer(value: bytes | None) -> int:
    """A missing key counts as 0."""
    if value is not None and not _INTEGER.fullmatch(value):
        raise ValueError(f"the value of {len(value)} bytes is not a decimal integer")
    return int(value or 0)


class Operations:
    """Writes, which apply in order, and conditions, which see the state before the writes."""

    def __init__(self) -> None:
        self.arguments: list[bytes] = []

    def put(self, key: Data, value: Data, ttl_seconds: float | None = None) -> Self:
        if ttl_seconds is None:
            return self._append_operation(b"SET", key, encode_data(value))
        return self._append_operation(b"PSETEX", key, encode_milliseconds(ttl_seconds), encode_data(value))

    def put_int(self, key: Data, value: int) -> Self:
        return self.put(key, encode_integer(value))

    def delete(self, key: Data) -> Self:
        return self._append_operation(b"DEL", key)

    def add(self, key: Data, delta: int, floor: int | None = None) -> Self:
        """Adds to a counter without reading it. A result below floor gives CONDITION_FAILED."""
        if floor is None:
            return self._append_operation(b"ADD", key, encode_integer(delta))
        return self._append_operation(b"ADDMIN", key, encode_integer(delta), encode_integer(floor))

    def if_equals(self, key: Data, value: Data) -> Self:
        return self._append_operation(b"IFEQ", key, encode_data(value))

    def if_absent(self, key: Data) -> Self:
        return self._append_operation(b"IFABSENT", key)

    def if_exists(self, key: Data) -> Self:
        return self._append_operation(b"IFEXISTS", key)

    def _append_operation(self, name: bytes, key: Data, *operands: bytes) -> Self:
        self.arguments += (name, encode_data(key), *operands)
        return self
