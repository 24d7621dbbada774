"""The histories of the segments with a partition that did not answer at the start of their scan."""

import os
import time
from collections.abc import Iterable
from concurrent.futures import Future

from ._errors import Error
from ._page import PageRequest
from ._range_history import RangeHistory, fetch_range_histories
from ._threads import start_thread
from ._transport import Transport

_MIN_DELAY_SECONDS = 0.5
_MAX_DELAY_SECONDS = 60.0


class LateHistoryFetcher:
    """Requests them in the background, one segment at a time, until all partitions of each have answered."""

    def __init__(self, transport: Transport, requests: Iterable[PageRequest]) -> None:
        self._transport = transport
        self._missing = {request.segment_index: request for request in requests if request.lacks_histories}
        self._fetched: dict[int, tuple[RangeHistory, ...]] = {}
        self._unreported_indexes: list[int] = []
        self._round: Future[None] | None = None
        self._process_id, self._next_round_time, self._delay_seconds = os.getpid(), 0.0, _MIN_DELAY_SECONDS

    def start_round_if_due(self) -> None:
        is_running = self._round is not None and self._process_id == os.getpid() and not self._round.done()
        if self._missing and not is_running and time.monotonic() >= self._next_round_time:
            self._process_id, self._round = os.getpid(), start_thread(self._run_round)

    def get_histories(self, segment_index: int) -> tuple[RangeHistory, ...]:
        return self._fetched.get(segment_index, ())

    def take_unreported(self) -> dict[int, tuple[RangeHistory, ...]]:
        """Return the histories that have arrived since the last call, by segment index."""
        indexes = [self._unreported_indexes.pop() for _ in range(len(self._unreported_indexes))]
        return {index: self._fetched[index] for index in indexes}

    def cancel_segment(self, segment_index: int) -> None:
        self._missing.pop(segment_index, None)

    def close(self) -> None:
        self._missing.clear()

    def _run_round(self) -> None:
        try:
            for index, request in self._missing.copy().items():
                if index in self._missing:
                    histories, is_partial = fetch_range_histories(self._transport, request.prefix, request.format_segment())
                    if not is_partial:
                        self._fetched[index] = histories
                        self._unreported_indexes.append(index)
                        self.cancel_segment(index)
        except Error:
            pass  # The next round repeats the request, and the scan reports the errors of its own.
        self._next_round_time = time.monotonic() + self._delay_seconds
        self._delay_seconds = min(2 * self._delay_seconds, _MAX_DELAY_SECONDS)
