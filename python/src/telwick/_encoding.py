"""Converts the keys and values of callers to bytes within the limits of the API."""

import base64

from ._limits import MAX_CONTAINS_SIZE, MAX_KEY_SIZE, MAX_VALUE_SIZE, check_limit


def encode_text(content: bytes | str) -> bytes:
    if isinstance(content, str):
        return content.encode()
    # memoryview raises TypeError for None or an int, which must not become an empty or zero-filled value.
    view = memoryview(content)
    if view.ndim != 1 or view.itemsize != 1:  # A NumPy number is a buffer too.
        raise TypeError(f"a key or value has the type {type(content).__name__}: expected bytes or str")
    return bytes(view)


def encode_key(key: bytes | str) -> bytes:
    encoded = encode_text(key)
    check_limit("size of a key or prefix", len(encoded), MAX_KEY_SIZE)
    return encoded


def encode_value(value: bytes | str) -> bytes:
    encoded = encode_text(value)
    check_limit("size of a value", len(encoded), MAX_VALUE_SIZE)
    return encoded


def encode_base64(content: bytes) -> str:
    return base64.b64encode(content).decode()


def encode_contains(text: bytes | str) -> bytes:
    encoded = encode_text(text)
    check_limit("size of contains", len(encoded), MAX_CONTAINS_SIZE)
    return encoded
