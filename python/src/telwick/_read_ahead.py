"""DuckDB reads a stream through the threads of pyarrow's scanner, which have no backpressure and outlive their query."""

import atexit
import time
import weakref
from collections.abc import Callable, Iterator

_INITIAL_LIMIT_BYTES = 64 << 20
_STALL_SECONDS = 2.0
_POLL_SECONDS = 0.005
_EXIT_TIMEOUT_SECONDS = 2.0

_close_functions: "weakref.WeakKeyDictionary[Iterator[object], Callable[[], None]]" = weakref.WeakKeyDictionary()


class ReadAheadLimiter:
    """Delays a reader while its consumer has yet to free the earlier batches."""

    def __init__(self, get_allocated_bytes: Callable[[], int]) -> None:
        self._get_allocated_bytes = get_allocated_bytes
        self._base_bytes = get_allocated_bytes()
        self._limit_bytes = _INITIAL_LIMIT_BYTES

    def wait_for_memory(self, is_closed: Callable[[], bool]) -> None:
        """A consumer that frees nothing for _STALL_SECONDS may be collecting every batch, so its limit doubles."""
        lowest_bytes, release_time = self._get_allocated_bytes(), time.monotonic()
        while (allocated_bytes := self._get_allocated_bytes()) - self._base_bytes > self._limit_bytes and not is_closed():
            if allocated_bytes < lowest_bytes:
                lowest_bytes, release_time = allocated_bytes, time.monotonic()
            elif time.monotonic() - release_time > _STALL_SECONDS:
                self._limit_bytes, release_time = 2 * (allocated_bytes - self._base_bytes), time.monotonic()
            time.sleep(_POLL_SECONDS)


def close_at_exit(stream: Iterator[object], close: Callable[[], None]) -> None:
    """Call close before the interpreter ends, unless the thread that reads stream has dropped it."""
    _close_functions[stream] = close


@atexit.register
def _wait_for_readers() -> None:
    """A native thread that enters Python while the interpreter ends aborts the process."""
    for close in list(_close_functions.values()):
        close()
    deadline, has_readers = time.monotonic() + _EXIT_TIMEOUT_SECONDS, bool(_close_functions)
    while has_readers and time.monotonic() < deadline:
        has_readers = bool(_close_functions)
        time.sleep(_POLL_SECONDS)  # The last one lets the thread return from Python.
