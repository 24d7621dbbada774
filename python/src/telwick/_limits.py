"""The limits of the API. A node answers a request that is far over them by closing the connection, which gives no reason."""

from ._errors import Error

MAX_KEY_SIZE = 4 << 10
MAX_VALUE_SIZE = 1 << 20
MAX_CONTAINS_SIZE = 1 << 10
MAX_BATCH_SIZE = 16 << 20
MAX_BATCH_MUTATION_COUNT = 10_000
MAX_GET_MANY_KEY_COUNT = 1000


def check_limit(quantity: str, actual: int, limit: int) -> None:
    if actual > limit:
        raise Error(f"the {quantity} is {actual}; the limit is {limit}", "too_large")
