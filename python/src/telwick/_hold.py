"""Adds, lists and removes legal holds."""

import json
from binascii import a2b_base64
from collections.abc import Generator, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import KW_ONLY, dataclass
from typing import Any
from urllib.parse import urlencode

from ._encoding import encode_base64, encode_key
from ._errors import Error, OutcomeUnknownError
from ._http import Request
from ._position import find_tag
from ._transport import Transport

_HOLDS_PER_REQUEST = 10_000
_MAX_REQUEST_SIZE = 4 << 20


@dataclass(frozen=True)
class Hold:
    """A legal hold on exactly one of key and prefix. A prefix starts with a whole {tag}.

    A covered key can be created, and can then be neither overwritten nor deleted.
    """

    case: str
    _: KW_ONLY
    key: bytes | str | None = None
    prefix: bytes | str | None = None


def add_holds(transport: Transport, holds: Iterable[Hold]) -> None:
    requests: list[list[str]] = []
    size = 0
    for encoded in map(_encode_hold, holds):
        if not requests or len(requests[-1]) == _HOLDS_PER_REQUEST or size > _MAX_REQUEST_SIZE:
            requests.append([])
            size = 0
        requests[-1].append(encoded)
        size += len(encoded)
    added_count = 0
    for encoded_holds in requests:
        body = '{"holds":[' + ",".join(encoded_holds) + "]}"
        with _report_partial_change(added_count):
            transport.send_with_retries(Request("POST", "/v1/holds", body.encode()))
        added_count += len(encoded_holds)


@contextmanager
def _report_partial_change(changed_count: int) -> Iterator[None]:
    """Convert an Error to an OutcomeUnknownError if earlier requests of the call have changed changed_count holds."""
    try:
        yield
    except Error as error:
        if changed_count == 0:
            raise
        raise OutcomeUnknownError(f"the call stopped after at least {changed_count} holds: {error}", error.code) from error


def _encode_hold(hold: Hold) -> str:
    key, prefix = encode_key(hold.key or b""), encode_key(hold.prefix or b"")
    if not hold.case or bool(key) == bool(prefix) or (prefix and not find_tag(prefix)):
        raise ValueError(
            f"{hold!r:.200}: expected a case, and exactly one of a key and a prefix that starts with a whole {{tag}}"
        )
    return json.dumps({"case": hold.case, "key" if key else "prefix": encode_base64(key or prefix)})


def list_holds(transport: Transport, case: str | None) -> Generator[Hold, None, None]:
    for page in _read_pages(transport, "GET", case):
        for fields in page["holds"]:
            yield Hold(fields["case"], **{name: a2b_base64(fields[name]) for name in ("key", "prefix") if name in fields})


def remove_holds(transport: Transport, case: str) -> int:
    pages, removed_count = _read_pages(transport, "DELETE", case), 0
    while True:
        with _report_partial_change(removed_count):
            page = next(pages, None)
        if page is None:
            return removed_count
        removed_count += page["removed_count"]


def _read_pages(transport: Transport, method: str, case: str | None) -> Generator[dict[str, Any], None, None]:
    query, is_done = {} if case is None else {"case": case}, False
    while not is_done:
        body = transport.send_with_retries(Request(method, "/v1/holds?" + urlencode(query))).body
        try:
            page = json.loads(body)
            query["token"], is_done = page["next_token"], page["done"]
        except (KeyError, TypeError, ValueError) as error:
            raise Error(f"the response is no page of holds: {body[:200]!r}") from error
        yield page
