"""Client for Telwick's HTTP API, and for its Arrow scans."""

from ._arrow import BatchScan, scan_batches
from ._batch import BatchResult, Mutation
from ._checkpoint import Checkpoint
from ._client import Client
from ._cut import Cut
from ._errors import (
    ConditionFailedError,
    CutLostError,
    Error,
    HeldError,
    IncompleteScanError,
    InvalidPageError,
    NotAtomicError,
    OutcomeUnknownError,
    RecoveredError,
    UnavailableError,
    WrongClusterError,
)
from ._hold import Hold
from ._page import Listing, Page, Record
from ._tls import load_tls

__all__ = [
    "BatchResult",
    "BatchScan",
    "Checkpoint",
    "Client",
    "ConditionFailedError",
    "Cut",
    "CutLostError",
    "Error",
    "HeldError",
    "Hold",
    "IncompleteScanError",
    "InvalidPageError",
    "Listing",
    "Mutation",
    "NotAtomicError",
    "OutcomeUnknownError",
    "Page",
    "Record",
    "RecoveredError",
    "UnavailableError",
    "WrongClusterError",
    "load_tls",
    "scan_batches",
]
