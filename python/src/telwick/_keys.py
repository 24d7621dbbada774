"""Reads a list of keys, and deletes the keys under a prefix."""

import json
from binascii import a2b_base64
from collections.abc import Iterable
from urllib.parse import urlencode

from ._encoding import encode_base64, encode_key
from ._errors import Error, HeldError, OutcomeUnknownError
from ._http import Request
from ._limits import MAX_GET_MANY_KEY_COUNT, check_limit
from ._page import Record
from ._transport import Transport


def fetch_records(transport: Transport, keys: Iterable[bytes | str]) -> list[Record | None]:
    if isinstance(keys, str | bytes):
        raise TypeError("keys is one key: expected a list of keys")
    encoded_keys = [encode_key(key) for key in keys]
    check_limit("number of keys", len(encoded_keys), MAX_GET_MANY_KEY_COUNT)
    body = json.dumps({"keys": [encode_base64(key) for key in encoded_keys]}).encode()
    response = transport.send_with_retries(Request("POST", "/v1/get", body, is_repeatable=True))
    try:
        return [
            None if record is None else Record(key, a2b_base64(record["value"]), int(record["version"]))
            for key, record in zip(encoded_keys, json.loads(response.body)["records"], strict=True)
        ]
    except (KeyError, TypeError, ValueError) as error:
        raise Error(f"invalid response for {len(encoded_keys)} keys: {error!r}") from error


def delete_prefix(transport: Transport, prefix: bytes) -> int:
    token, deleted_count, held_count, is_done = "", 0, 0, False
    while not is_done:
        request = Request("DELETE", "/v1/prefix?" + urlencode({"prefix": prefix, "token": token}))
        try:
            page = json.loads(transport.send_with_retries(request).body)
            token, is_done = page["next_token"], page["done"]
            deleted_count, held_count = deleted_count + page["deleted_count"], held_count + page["held_count"]
        except (Error, KeyError, TypeError, ValueError) as error:
            if isinstance(error, Error) and deleted_count == 0:
                raise
            message = f"the deletion stopped after at least {deleted_count} keys: {error!r}"
            raise OutcomeUnknownError(message, error.code if isinstance(error, Error) else "") from error
    if held_count:
        raise HeldError(f"{held_count} keys under {prefix!r:.80} are held and remain, and {deleted_count} were deleted", "held")
    return deleted_count
