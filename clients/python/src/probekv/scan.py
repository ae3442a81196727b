"""The arguments and results of scans."""

from dataclasses import dataclass

from .operations import Data, encode_data
from .routing import SLOT_COUNT

FIRST_CURSOR = "0"
DEFAULT_PAGE_SIZE = 1000


@dataclass(frozen=True, kw_only=True)
class ScanBounds:
    """For a prefix with a hash tag. Both bounds are whole keys; start is inclusive and end exclusive."""

    start: Data | None = None
    end: Data | None = None
    reverse: bool = False

    def encode_arguments(self) -> list[bytes]:
        arguments = [b"REVERSE"] if self.reverse else []
        if self.start is not None:
            arguments += (b"FROM", encode_data(self.start))
        if self.end is not None:
            arguments += (b"TO", encode_data(self.end))
        return arguments


NO_BOUNDS = ScanBounds()


@dataclass(frozen=True)
class ScanEntry:
    key_bytes: bytes
    value_bytes: bytes

    @property
    def key(self) -> str:
        return self.key_bytes.decode()

    @property
    def value(self) -> str:
        return self.value_bytes.decode()


@dataclass(frozen=True)
class ScanPage:
    """Any page may be empty. The last one has no next_cursor."""

    entries: list[ScanEntry]
    next_cursor: str | None


def divide_slots(count: int) -> list[str]:
    """Returns the first cursors of count scans that together read every key once."""
    if not 1 <= count <= SLOT_COUNT:
        raise ValueError(f"count {count} is outside 1 to {SLOT_COUNT}")
    limits = [index * SLOT_COUNT // count for index in range(count + 1)]
    return [f"02{limits[index + 1] - 1:04x}01{limits[index]:04x}" for index in range(count)]
