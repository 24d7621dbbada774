"""Requests and responses of /v1/cuts."""

import json
import re
from datetime import datetime
from typing import NamedTuple
from urllib.parse import urlencode

from ._errors import Error
from ._http import Request

_MIN_TTL_SECONDS = 1
_MAX_TTL_SECONDS = 10**9


class Cut(NamedTuple):
    """A state of the cluster: if write B was sent after write A was acknowledged or read, and B is in it, then so is A."""

    id: str
    time: datetime
    expires: datetime


def get_cut_id(cut: Cut | str) -> str:
    """Return the ID of cut, or raise ValueError. An empty ID must not stand for the live records."""
    cut_id = cut.id if isinstance(cut, Cut) else cut
    if not re.fullmatch("[0-9a-fA-F]{16}", cut_id):
        raise ValueError(f"cut is {cut!r}: expected a Cut, or its ID of 16 hexadecimal digits")
    return cut_id


def build_create_request(ttl_seconds: float, prefix: bytes) -> Request:
    # A repeated request leaves a second cut, which expires.
    return Request("POST", "/v1/cuts?" + urlencode({"ttl": _format_ttl(ttl_seconds), "prefix": prefix}), is_repeatable=True)


def build_renew_request(cut: Cut | str, ttl_seconds: float) -> Request:
    return Request("PUT", f"/v1/cuts/{get_cut_id(cut)}?ttl={_format_ttl(ttl_seconds)}", is_repeatable=True)


def build_delete_request(cut: Cut | str) -> Request:
    return Request("DELETE", f"/v1/cuts/{get_cut_id(cut)}", is_repeatable=True)


def _format_ttl(ttl_seconds: float) -> str:
    if not ttl_seconds >= _MIN_TTL_SECONDS:
        raise ValueError(f"ttl_seconds is {ttl_seconds}: expected at least {_MIN_TTL_SECONDS}")
    return f"{min(ttl_seconds, _MAX_TTL_SECONDS):.3f}s"


def parse_cuts(body: bytes) -> list[Cut]:
    """Return the cuts of a response that holds one cut or a list."""
    try:
        reply = json.loads(body)
        return [
            Cut(entry["id"], datetime.fromisoformat(entry["time"]), datetime.fromisoformat(entry["expires"]))
            for entry in (reply if isinstance(reply, list) else [reply])
        ]
    except (KeyError, TypeError, ValueError) as error:
        raise Error(f"the response is not a cut or a list of cuts: {body[:200]!r}") from error
