"""The histories of all partitions at the start of a scan, by which a node notices a restore of every disk."""

import json
import re
from base64 import urlsafe_b64decode
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple
from urllib.parse import urlencode

from ._errors import Error, InvalidPageError
from ._http import Request
from ._position import Interval, parse_token
from ._socket import TimeLimit
from ._transport import Transport

# How long a silent endpoint delays the search for an upgraded one.
_OTHER_ENDPOINT_SECONDS = 2.0
# The start time of a process can be up to 1 s too early.
_START_TIME_MARGIN_SECONDS = 1.0
# The first 8 bytes after the cluster ID are the time in Unix microseconds.
_HISTORY_TIME = re.compile(r"h[12]\.[^.]*\.([A-Za-z0-9_-]{12})")


class RangeHistory(NamedTuple):
    """The history of the partitions between two tokens. Unless is_complete, some of them did not answer."""

    start: str
    end: str
    is_complete: bool
    history: str


def are_complete(histories: Sequence[RangeHistory]) -> bool:
    return bool(histories) and all(history.is_complete for history in histories)


def select_range_histories(histories: Sequence[RangeHistory], segment: Interval) -> tuple[RangeHistory, ...]:
    """Return the histories that segment must verify: all, if only another partition can show a restore of one of its own."""
    first_index = bisect_right(histories, segment.start, key=lambda history: parse_token(history.end))
    own = histories[first_index : bisect_left(histories, segment.end, key=lambda history: parse_token(history.start))]
    return tuple(own if all(history.is_complete for history in own) else histories)


def fetch_range_histories(transport: Transport, prefix: bytes, segment: str = "") -> tuple[tuple[RangeHistory, ...], bool]:
    """Return the histories of a range, and whether a later request may yield more."""
    parameters: dict[str, object] = {"prefix": prefix, "segment": segment}
    body = _send_request(transport, "/v1/histories", parameters, transport.start_call(), can_defer=False)
    if body is None:
        return (), True
    try:
        reply = json.loads(body)
        histories = tuple(RangeHistory(*(entry[name] for name in RangeHistory._fields)) for entry in reply["histories"])
        return histories, reply.get("is_partial", False)
    except (KeyError, TypeError, ValueError) as error:
        raise InvalidPageError(f"invalid list of histories: {error!r}") from error


def verify_range_history(transport: Transport, history: RangeHistory, prefix: bytes, segment: str, *, can_defer: bool) -> None:
    """Raise ConditionFailedError if the cluster has lost writes of history."""
    path, limit = "/v1/histories/verify", transport.start_call()
    parameters: dict[str, object] = {"prefix": prefix, "segment": segment, "history": history.history}
    can_search = not transport.has_search_failed_recently()  # Otherwise a silent endpoint would delay every segment.
    if _send_request(transport, path, parameters, limit, can_defer=can_defer, can_search=can_search) is not None:
        return
    # A restore of every disk restarts every node, so one that is older than history rules it out.
    if not transport.has_endpoint_started_before(_parse_unix_time(history) - _START_TIME_MARGIN_SECONDS, _shorten_limit(limit)):
        transport.send_to_upgraded_endpoint(_build_request(path, parameters, limit), limit, must_retry=True, can_defer=can_defer)


def _parse_unix_time(history: RangeHistory) -> float:
    """Return the time at which a node listed history, or 0 if history has another format."""
    match = _HISTORY_TIME.match(history.history)
    return int.from_bytes(urlsafe_b64decode(match[1])[:8], "big") / 1e6 if match else 0


def _shorten_limit(limit: TimeLimit) -> TimeLimit:
    return replace(limit, idle_seconds=min(limit.idle_seconds, _OTHER_ENDPOINT_SECONDS))


def _build_request(path: str, parameters: dict[str, object], limit: TimeLimit) -> Request:
    # The node must stop waiting for unavailable partitions before it counts as silent.
    query = urlencode({**parameters, "timeout_ms": max(int(1000 * limit.idle_seconds / 2), 1)})
    return Request("GET", f"{path}?{query}")


def _send_request(
    transport: Transport, path: str, parameters: dict[str, object], limit: TimeLimit, *, can_defer: bool, can_search: bool = True
) -> bytes | None:
    """Return the body, or None if every endpoint that answers runs the previous release, which lacks path.

    Without can_search, only the first endpoint that answers counts.
    """
    try:
        return transport.send_with_retries(_build_request(path, parameters, limit), limit, can_defer=can_defer).body
    except Error as error:
        if error.code != "not_found":
            raise
    if not can_search:
        return None
    limit = _shorten_limit(limit)
    response = transport.send_to_upgraded_endpoint(_build_request(path, parameters, limit), limit, must_retry=False)
    return response.body if response else None
