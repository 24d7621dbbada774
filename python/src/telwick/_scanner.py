import os
import random
import time
from collections import deque
from collections.abc import Generator, Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import closing
from dataclasses import replace
from functools import partial
from urllib.parse import quote

from ._discovery import LAST_PAGE
from ._errors import ConditionFailedError, Error, RecoveredError, UnavailableError
from ._http import Request
from ._late_history import LateHistoryFetcher
from ._page import EMPTY_HISTORY, HISTORY_HEADER, FirstPage, Page, PageRequest, parse_first_page
from ._range_history import verify_range_history
from ._socket import TimeLimit
from ._threads import start_thread
from ._transport import Transport

_OWNER_RETRY_SECONDS = 600.0
# A recovery while a scan waits for its first page counts as an earlier one, so that wait is short.
_FIRST_PAGE_SECONDS = 1.0


class Scanner:
    def __init__(self, transport: Transport, use_compression: bool, follow_owners: bool) -> None:
        self._transport = transport
        self._headers = {"Accept-Encoding": "gzip" if use_compression else "identity"}
        self._follow_owners = follow_owners
        self._retry_times: dict[str, float] = {}  # By owner address.

    def read_pages(self, first_requests: Sequence[PageRequest], worker_count: int) -> Generator[Page, None, None]:
        """Yield the pages of each segment in order. At most worker_count pages are read ahead.

        An unavailable segment waits for the others. Raise UnavailableError once no page has arrived for the timeout.
        """
        with closing(LateHistoryFetcher(self._transport, first_requests)) as fetcher:
            yield from self._read_segments(first_requests, worker_count, fetcher)

    def _read_segments(
        self, first_requests: Iterable[PageRequest], worker_count: int, fetcher: LateHistoryFetcher
    ) -> Generator[Page, None, None]:
        waiting, process_id, limit = deque(first_requests), os.getpid(), self._transport.start_call()
        pending: dict[Future[Page], PageRequest] = {}

        def start_reads() -> None:
            can_defer = len(pending) + len(waiting) > worker_count
            while waiting and len(pending) < worker_count:
                request = waiting.popleft()
                pending[start_thread(partial(self._read_verified_page, request, limit, can_defer, fetcher))] = request

        while pending or waiting:
            if process_id != os.getpid():  # A forked process has none of the threads.
                process_id = os.getpid()
                waiting.extendleft(pending.values())
                pending.clear()
            fetcher.start_round_if_due()
            start_reads()
            completed = wait(pending, return_when=FIRST_COMPLETED).done
            future = next(future for future in pending if future in completed)  # The oldest, so that no segment starves.
            request = pending.pop(future)
            if isinstance(future.exception(), UnavailableError) and self._transport.can_retry(limit):
                waiting.rotate(random.randint(0, len(waiting)))  # The next segments may be in the same partition.
                waiting.append(request)
                continue
            page, limit = future.result(), self._transport.start_call()
            if page.is_segment_end:
                fetcher.cancel_segment(page.segment_index)
            else:
                waiting.appendleft(request.continue_after(page))
            start_reads()
            yield replace(page, late_histories=fetcher.take_unreported())
            limit = self._transport.start_call()  # The caller's time does not count.

    def _read_verified_page(self, request: PageRequest, limit: TimeLimit, can_defer: bool, fetcher: LateHistoryFetcher) -> Page:
        """Return the last page of a segment only if no partition of the segment has lost a write that preceded the scan."""
        try:
            page = self._read_page(request, limit, can_defer)
            if page.is_segment_end:
                for history in request.range_histories + fetcher.get_histories(request.segment_index):
                    verify_range_history(self._transport, history, request.prefix, request.format_segment(), can_defer=can_defer)
        except ConditionFailedError as error:
            raise RecoveredError(f"{error}: start a new scan", error.code) from error
        return page

    def _read_page(self, page_request: PageRequest, limit: TimeLimit, can_defer: bool) -> Page:
        request = Request("GET", page_request.format_target(), headers={**self._headers, HISTORY_HEADER: page_request.history})
        owner = page_request.owner_address
        if self._follow_owners and owner and self._retry_times.get(owner, 0) <= time.monotonic():
            try:
                return page_request.parse_reply(self._transport.send_once(owner, request, limit).body)
            except RecoveredError:
                raise
            except Error:  # From this host, the address may be unreachable or belong to another server.
                self._retry_times[owner] = time.monotonic() + _OWNER_RETRY_SECONDS
        return page_request.parse_reply(self._transport.send_with_retries(request, limit, can_defer=can_defer).body)

    def read_first_page(self, prefix: bytes) -> FirstPage:
        """Return what precedes a scan. If the first partition is unavailable, ask for the page at the end, which needs none."""
        limit, headers = self._transport.start_call(), {HISTORY_HEADER: EMPTY_HISTORY}
        request = Request("GET", f"/v1/scan?limit=1&keys_only=true&prefix={quote(prefix)}", headers=headers)
        self._transport.get_cluster_id(limit)
        first_limit = replace(limit, deadline=min(limit.deadline, time.monotonic() + _FIRST_PAGE_SECONDS))
        try:
            return parse_first_page(self._transport.send_with_retries(request, first_limit).body)
        except UnavailableError:
            if not self._transport.can_retry(limit):
                raise
        last_page = parse_first_page(self._transport.send_with_retries(replace(LAST_PAGE, headers=headers), limit).body)
        # A node of the previous release sends no history, and lists no recoveries there.
        return last_page if last_page.history else parse_first_page(self._transport.send_with_retries(request, limit).body)
