"""The histories of all partitions at the start of a scan, by which a node notices a restore of every disk."""

import json
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from typing import NamedTuple
from urllib.parse import urlencode

from ._errors import Error, InvalidPageError
from ._http import Request
from ._position import Interval, parse_token
from ._transport import Transport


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
    body = _send_request(transport, "/v1/histories", parameters, can_defer=False, is_verification=False)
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
    parameters: dict[str, object] = {"prefix": prefix, "segment": segment, "history": history.history}
    _send_request(transport, "/v1/histories/verify", parameters, can_defer=can_defer, is_verification=True)


def _send_request(
    transport: Transport, path: str, parameters: dict[str, object], *, can_defer: bool, is_verification: bool
) -> bytes | None:
    """Return the body, or None if every endpoint runs the previous release, which lacks path."""
    limit = transport.start_call()
    # The node must stop waiting for unavailable partitions before it counts as silent.
    query = urlencode({**parameters, "timeout_ms": max(int(1000 * limit.idle_seconds / 2), 1)})
    request = Request("GET", f"{path}?{query}")
    try:
        return transport.send_with_retries(request, limit, can_defer=can_defer).body
    except Error as error:
        if error.code != "not_found":
            raise
    response = transport.send_to_upgraded_endpoint(request, limit, must_retry=is_verification)
    return response.body if response else None
