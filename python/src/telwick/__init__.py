"""Client for Telwick's HTTP API."""

from ._batch import BatchResult, Mutation
from ._checkpoint import Checkpoint
from ._client import Client
from ._cut import Cut
from ._errors import (
    ConditionFailedError,
    CutLostError,
    Error,
    InvalidPageError,
    NotAtomicError,
    OutcomeUnknownError,
    RecoveredError,
    UnavailableError,
    WrongClusterError,
)
from ._page import Listing, Page, Record
from ._tls import load_tls

__all__ = [
    "BatchResult",
    "Checkpoint",
    "Client",
    "ConditionFailedError",
    "Cut",
    "CutLostError",
    "Error",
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
]
