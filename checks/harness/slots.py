"""The mapping from keys to slots, written independently of the product's."""

from collections.abc import Mapping
from typing import Any

SLOT_COUNT = 65536


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def compute_slot(hash_tag: str) -> int:
    """Returns the slot of the keys with hash_tag, which is also the slot of the key hash_tag."""
    return compute_crc32c(hash_tag.encode()) * 0x9E3779B97F4A7C15 % 2**64 >> 48


def find_key(prefix: str, first_slot: int, end_slot: int) -> str:
    """Returns prefix with the smallest number appended that puts it in the slot range. It is also a hash tag."""
    keys = (f"{prefix}{index}" for index in range(10**6))
    return next(key for key in keys if first_slot <= compute_slot(key) < end_slot)


def find_shard_key(shard: Mapping[str, Any], prefix: str) -> str:
    """Returns a key of shard, which is an entry of the status report."""
    return find_key(f"{prefix}:", shard["first_slot"], shard["end_slot"])
