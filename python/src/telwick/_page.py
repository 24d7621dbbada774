import json
import operator
from binascii import a2b_base64
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple
from urllib.parse import urlencode

from ._errors import InvalidPageError, RecoveredError, UnavailableError, WrongClusterError
from ._position import compute_interval, locate_key, parse_token

HISTORY_HEADER = "Telwick-History"
EMPTY_HISTORY = "none"


class Record(NamedTuple):
    """A key with its value, which is empty in a keys_only scan, and its version."""

    key: bytes
    value: bytes
    version: int


class Listing(NamedTuple):
    """Consecutive records. next_token continues after them, and is None at the end of the range."""

    records: list[Record]
    next_token: str | None


class Recovery(NamedTuple):
    """An interval, between two tokens, that may have lost writes. Each recovery of it raises epoch."""

    start: str
    end: str
    epoch: int

    def includes(self, other: "Recovery") -> bool:
        start, end, other_start, other_end = map(parse_token, (self.start, self.end, other.start, other.end))
        return start <= other_start and other_end <= end and other.epoch <= self.epoch


def parse_recoveries(entries: Iterable[Mapping[str, str]]) -> tuple[Recovery, ...]:
    return tuple(Recovery(entry["start"], entry["end"], int(entry["epoch"])) for entry in entries)


class RangeHistory(NamedTuple):
    """An opaque value by which a node later tells whether the partitions between two tokens have lost writes."""

    start: str
    end: str
    is_complete: bool
    history: str


def parse_history_list(body: bytes) -> tuple[tuple[Recovery, ...], tuple[RangeHistory, ...]]:
    """Return the recoveries and the histories in a response of /v1/histories."""
    try:
        reply = json.loads(body)
        if reply["is_partial"] and not reply.get("has_witnesses"):
            raise UnavailableError("a partition is unavailable, and a scan then needs nodes that are newer than release 0.3.0")
        histories = tuple(RangeHistory(*(entry[name] for name in RangeHistory._fields)) for entry in reply["histories"])
        return parse_recoveries(reply["recoveries"]), histories
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise InvalidPageError(f"invalid list of histories: {error!r}") from error


@dataclass(frozen=True)
class Page:
    """All records of one segment from start_token up to next_token. There may be none."""

    records: list[Record]
    segment_index: int
    start_token: str
    next_token: str
    is_segment_end: bool
    next_address: str
    history: str = EMPTY_HISTORY


@dataclass(frozen=True)
class PageRequest:
    cluster_id: str
    prefix: bytes
    segment_index: int
    segment_count: int
    token: str
    limit: int | None
    keys_only: bool
    known_recoveries: tuple[Recovery, ...] | None  # None accepts any.
    history: str
    range_histories: tuple[RangeHistory, ...]
    cut_id: str = ""
    owner_address: str = ""
    start_key: bytes = b""
    contains: bytes = b""

    def continue_after(self, page: Page) -> "PageRequest":
        return replace(self, token=page.next_token, history=page.history, owner_address=page.next_address)

    def format_segment(self) -> str:
        return f"{self.segment_index}/{self.segment_count}" if self.segment_count > 1 else ""

    def format_target(self) -> str:
        parameters = {
            "token": self.token,
            "prefix": self.prefix,
            "segment": self.format_segment(),
            "limit": "" if self.limit is None else self.limit,
            "keys_only": "true" if self.keys_only else "",
            **({"cut": self.cut_id} if self.cut_id else {}),
            **({"contains": self.contains} if self.contains else {}),
            **({"start_key": self.start_key} if self.start_key else {}),
        }
        return "/v1/scan?" + urlencode(parameters)

    def parse_reply(self, body: bytes) -> Page:
        """Return the page in body, or raise InvalidPageError unless it answers this request, or RecoveredError."""
        try:
            reply = json.loads(body)
            if reply["cluster_id"] != self.cluster_id:
                raise WrongClusterError(
                    f"the scan started in cluster {self.cluster_id}, but a page is of {reply['cluster_id']}", "wrong_cluster"
                )
            records = [
                Record(a2b_base64(record["key"]), b"" if self.keys_only else a2b_base64(record["value"]), int(record["version"]))
                for record in reply["records"]
            ]
            next_address, history = reply.get("next_address", ""), reply.get("history", self.history)
            page = Page(records, self.segment_index, self.token, reply["next_token"], reply["done"], next_address, history)
            self._check_claim(page)
            self._check_recoveries(parse_recoveries(reply.get("recoveries", ())))
        except (AttributeError, KeyError, TypeError, ValueError) as error:
            raise InvalidPageError(f"invalid page of segment {self.segment_index}/{self.segment_count}: {error!r}") from error
        return page

    def _check_recoveries(self, recoveries: Iterable[Recovery]) -> None:
        if self.known_recoveries is None:
            return
        for recovery in recoveries:
            if not any(known.includes(recovery) for known in self.known_recoveries):
                raise RecoveredError(
                    f"the interval [{recovery.start}, {recovery.end}) may have lost writes since the scan started, "
                    "through a recovery: restore its records, and start a new scan"
                )

    def _check_claim(self, page: Page) -> None:
        segment = compute_interval(self.prefix, self.segment_index, self.segment_count)
        start = parse_token(self.token) if self.token else segment.start
        end = parse_token(page.next_token)
        if not start < end <= segment.end:
            raise ValueError("next_token does not advance within the segment")
        if page.is_segment_end is not (end == segment.end):
            raise ValueError(f"done is {page.is_segment_end!r}, which contradicts next_token")
        positions = [*(locate_key(record.key) for record in page.records), end]
        if positions[0] < start or not all(map(operator.lt, positions, positions[1:])):
            raise ValueError("the records are out of order, or outside the interval from token to next_token")
        if self.start_key and page.records and positions[0] < locate_key(self.start_key):
            raise ValueError("a record precedes start_key")
        if self.prefix and not all(record.key.startswith(self.prefix) for record in page.records):
            raise ValueError("a key lacks the prefix")
