"""The order of a scan, as the server's position package defines it."""

import base64
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

Position = tuple[int, bytes]
END: Position = (1 << 64, b"")

_TOKEN_PREFIX = "t1."
_CHECKSUM_SIZE = 4


class Interval(NamedTuple):
    """The positions from start up to, but not including, end."""

    start: Position
    end: Position


def find_tag(key: bytes) -> bytes:
    """Return the bytes between a leading { and the first }, which are empty without a tag."""
    return key[1 : max(key.find(b"}"), 0)] if key[:1] == b"{" else b""


def locate_key(key: bytes) -> Position:
    return xxh3_64_intdigest(find_tag(key) or key), key


def compute_interval(prefix: bytes, segment_index: int, segment_count: int) -> Interval:
    """Return the interval of a segment. A prefix with a tag has only one segment."""
    if find_tag(prefix):
        start, stem = locate_key(prefix), prefix.rstrip(b"\xff")
        return Interval(start, (start[0], stem[:-1] + bytes([stem[-1] + 1])))
    return Interval(((segment_index << 64) // segment_count, b""), (((segment_index + 1) << 64) // segment_count, b""))


def parse_token(token: str) -> Position:
    """Return the position of token. The node that receives it verifies its checksum."""
    if token.startswith(_TOKEN_PREFIX):
        encoded = base64.urlsafe_b64decode(token.removeprefix(_TOKEN_PREFIX) + "==")[:-_CHECKSUM_SIZE]
        if encoded == b"\x01":
            return END
        if len(encoded) >= 9 and encoded[0] == 0:
            return int.from_bytes(encoded[1:9], "big"), encoded[9:]
    raise ValueError(f"token {token!r:.80} is damaged or has an unknown format version")
