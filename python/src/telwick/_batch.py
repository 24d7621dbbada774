"""The request and the response of a batch."""

import json
from collections.abc import Iterable, Mapping
from dataclasses import KW_ONLY, dataclass

from ._encoding import encode_base64, encode_key, encode_value
from ._errors import ConditionFailedError, OutcomeUnknownError
from ._http import Request
from ._limits import MAX_BATCH_MUTATION_COUNT, MAX_BATCH_SIZE, check_limit
from ._transport import Transport


@dataclass(frozen=True)
class Mutation:
    """Exactly one of value, delete, add and check_only, with at most one of the conditions if_version and if_absent.

    add is added to the stored value, which must be a decimal 64-bit integer, or absent for 0.
    check_only makes a mutation of a commit only a condition.
    """

    key: bytes | str
    value: bytes | str | None = None
    _: KW_ONLY
    delete: bool = False
    add: int | None = None
    check_only: bool = False
    if_version: int | None = None
    if_absent: bool = False


@dataclass(frozen=True)
class BatchResult:
    """versions and values have an element for each mutation: the version that it wrote and the result of its add, or None.

    failed_indexes lists the mutations that had no effect, and failure_reasons has "condition_failed", "not_integer" or
    "overflow" for each of those, and in a HeldError also "held".
    """

    versions: list[int | None]
    values: list[int | None]
    failed_indexes: list[int]
    failure_reasons: list[str]


_Value = bytes | str | None
_Element = Mutation | tuple[bytes | str, _Value]
Mutations = Mapping[str, _Value] | Mapping[bytes, _Value] | Mapping[bytes | str, _Value] | Iterable[_Element]


def send_batch(transport: Transport, mutations: Mutations, *, is_atomic: bool) -> BatchResult:
    encoded = _encode_mutations(mutations.items() if isinstance(mutations, Mapping) else mutations)
    if not encoded:
        return BatchResult([], [], [], [])
    body = {"atomic": True, "mutations": encoded} if is_atomic else {"mutations": encoded}  # Release 0.3.0 refuses "atomic".
    try:
        response_body = transport.send_with_retries(Request("POST", "/v1/batch", json.dumps(body).encode())).body
    except ConditionFailedError as error:
        if is_atomic:
            raise
        response_body = error.response_body
    return _parse_result(response_body, len(encoded))


def _encode_mutations(mutations: Iterable[_Element]) -> list[dict[str, str | bool]]:
    encoded: list[dict[str, str | bool]] = []
    size = 0
    for mutation in mutations:
        fields: dict[str, str | bool]
        if isinstance(mutation, Mutation):
            key, value, fields = mutation.key, mutation.value, _encode_options(mutation)
        elif isinstance(mutation, tuple | list):  # A dict or a str of two elements would unpack too.
            key, value = mutation
            fields = {"delete": True} if value is None else {}
        else:
            raise TypeError(f"a mutation has the type {type(mutation).__name__}: expected a Mutation or a (key, value) tuple")
        key = encode_key(key)
        fields["key"], size = encode_base64(key), size + len(key)
        if value is not None:
            value = encode_value(value)
            fields["value"], size = encode_base64(value), size + len(value)
        encoded.append(fields)
    check_limit("number of mutations", len(encoded), MAX_BATCH_MUTATION_COUNT)
    check_limit("size of the batch", size, MAX_BATCH_SIZE)
    return encoded


def _encode_options(mutation: Mutation) -> dict[str, str | bool]:
    fields: dict[str, str | bool] = {name: True for name in ("delete", "check_only", "if_absent") if getattr(mutation, name)}
    for name, number in (("add", mutation.add), ("if_version", mutation.if_version)):
        if number is not None:
            fields[name] = f"{number:d}"
    return fields


def _parse_result(body: bytes, mutation_count: int) -> BatchResult:
    try:
        reply = json.loads(body)
        versions, values = (
            [None if text is None else int(text) for text in reply.get(name, [None] * mutation_count)]
            for name in ("versions", "values")
        )
        return BatchResult(versions, values, reply.get("failed_indexes", []), reply.get("failure_reasons", []))
    except (AttributeError, TypeError, ValueError) as error:
        raise OutcomeUnknownError(f"the response is no result of a batch: {body[:200]!r}") from error
