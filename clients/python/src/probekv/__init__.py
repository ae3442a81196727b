"""The probekv client for Python."""

from .client import Client, Outcome
from .connection import Credentials
from .errors import ErrorCode, ProbeKvError
from .feed import FeedBatch, FeedCommit, FeedWrite, Subscription
from .operations import Data, Operations
from .options import TransactionOptions
from .scan import ScanBounds, ScanEntry, ScanPage, divide_slots
from .transaction import Transaction

__all__ = [
    "Client",
    "Credentials",
    "Data",
    "ErrorCode",
    "FeedBatch",
    "FeedCommit",
    "FeedWrite",
    "Operations",
    "Outcome",
    "ProbeKvError",
    "ScanBounds",
    "ScanEntry",
    "ScanPage",
    "Subscription",
    "Transaction",
    "TransactionOptions",
    "divide_slots",
]
