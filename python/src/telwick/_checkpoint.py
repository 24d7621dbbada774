import json
import sys
import zlib
from bisect import bisect_left, bisect_right
from dataclasses import dataclass, field, replace

from ._page import EMPTY_HISTORY, Page, RangeHistory, Recovery, parse_recoveries
from ._position import compute_interval, parse_token

_FORMAT_VERSION = 1

# A pickle of release 0.3.0 names RangeHistory in this module.
sys.modules[f"{__package__}._range_history"] = sys.modules[RangeHistory.__module__]


@dataclass(frozen=True)
class Checkpoint:
    """The unread part of a scan, from Client.start_scan. It never expires, and works on any node.

    tokens maps the index of each unfinished segment to its next token, which is empty at its start.
    recoveries holds those that preceded the scan.
    histories holds what each unfinished segment has last seen, and range_histories the state of all partitions
    at the start. By those, a node notices a restore of every disk. late_histories holds further
    ones for some segments, and is empty unless release 0.3.0 has started the scan.
    cut_id is empty for a scan of the live records. A scan of a cut needs no histories, and ends with its cut.
    """

    cluster_id: str
    prefix: bytes
    segment_count: int
    tokens: dict[int, str]
    recoveries: tuple[Recovery, ...]
    histories: dict[int, str] = field(default_factory=dict)
    range_histories: tuple[RangeHistory, ...] = ()
    late_histories: dict[int, tuple[RangeHistory, ...]] = field(default_factory=dict)
    cut_id: str = ""
    contains: bytes = b""

    def __setstate__(self, state: dict[str, object]) -> None:
        self.__dict__.update({"histories": {}, "late_histories": {}} | state)  # A pickle of the previous release has neither.

    @property
    def is_done(self) -> bool:
        return not self.tokens

    def acknowledge_page(self, page: Page) -> None:
        """Mark page as processed. Raise ValueError if that would skip or repeat a page."""
        if self.tokens.get(page.segment_index) != page.start_token:
            raise ValueError(f"page is not the first unacknowledged page of segment {page.segment_index}")
        if page.is_segment_end:
            del self.tokens[page.segment_index]
            self.histories.pop(page.segment_index, None)
            self.late_histories.pop(page.segment_index, None)
        else:
            self.tokens[page.segment_index] = page.next_token
            self.histories[page.segment_index] = page.history

    def split_segments(self) -> dict[int, "Checkpoint"]:
        """Return an independent checkpoint for each unfinished segment, by segment index."""
        return {
            index: replace(
                self,
                tokens={index: token},
                histories={index: self.histories.get(index, EMPTY_HISTORY)},
                range_histories=self._select_range_histories(index),
                late_histories={index: self.late_histories[index]} if index in self.late_histories else {},
            )
            for index, token in self.tokens.items()
        }

    def _select_range_histories(self, segment_index: int) -> tuple[RangeHistory, ...]:
        """Return those that the segment must verify. In release 0.3.0, an incomplete one depends on all others."""
        segment, histories = compute_interval(self.prefix, segment_index, self.segment_count), self.range_histories
        first_index = bisect_right(histories, segment.start, key=lambda history: parse_token(history.end))
        own = histories[first_index : bisect_left(histories, segment.end, key=lambda history: parse_token(history.start))]
        return own if all(history.is_complete for history in own) else histories

    def to_json(self) -> str:
        fields = {
            "format_version": _FORMAT_VERSION,
            "cluster_id": self.cluster_id,
            "prefix_hex": self.prefix.hex(),
            "segment_count": self.segment_count,
            "tokens": self.tokens,
            "recoveries": [recovery._asdict() for recovery in self.recoveries],
            **({"histories": self.histories} if self.histories else {}),
            **({"range_histories": self.range_histories} if self.range_histories else {}),
            **({"late_histories": self.late_histories} if self.late_histories else {}),
            **({"contains_hex": self.contains.hex()} if self.contains else {}),
            **({"cut": self.cut_id} if self.cut_id else {}),
        }
        return json.dumps({**fields, "checksum": zlib.crc32(json.dumps(fields, sort_keys=True).encode())})

    @classmethod
    def from_json(cls, text: str | bytes) -> "Checkpoint":
        """Reverse to_json. Raise ValueError if text is damaged or has another format version."""
        try:
            fields = json.loads(text)
            tokens = {int(index): token for index, token in fields["tokens"].items()}
            prefix, recoveries = bytes.fromhex(fields["prefix_hex"]), parse_recoveries(fields["recoveries"])
            histories = {int(index): history for index, history in fields.get("histories", {}).items()}
            range_histories = tuple(RangeHistory(*entry) for entry in fields.get("range_histories", ()))
            late_histories = {
                int(index): tuple(RangeHistory(*entry) for entry in entries)
                for index, entries in fields.get("late_histories", {}).items()
            }
            checkpoint = cls(
                fields["cluster_id"],
                prefix,
                fields["segment_count"],
                tokens,
                recoveries,
                histories,
                range_histories,
                late_histories,
                fields.get("cut", ""),
                bytes.fromhex(fields.get("contains_hex", "")),
            )
        except (AttributeError, KeyError, TypeError, ValueError) as error:
            raise ValueError(f"invalid checkpoint: {error!r}") from error
        if json.loads(checkpoint.to_json()) != fields:
            raise ValueError(f"invalid checkpoint: the checksum does not match, or format_version is not {_FORMAT_VERSION}")
        return checkpoint
