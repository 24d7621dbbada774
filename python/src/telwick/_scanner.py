import os
import random
import time
from collections import deque
from collections.abc import Generator, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import replace
from functools import partial
from urllib.parse import urlencode

from ._errors import ConditionFailedError, CutLostError, Error, RecoveredError, UnavailableError
from ._http import Request
from ._page import HISTORY_HEADER, Listing, Page, PageRequest, RangeHistory, Record, Recovery, parse_history_list
from ._socket import TimeLimit
from ._threads import start_thread
from ._transport import Transport

_OWNER_RETRY_SECONDS = 600.0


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
        waiting, process_id, limit = deque(first_requests), os.getpid(), self._transport.start_call()
        pending: dict[Future[Page], PageRequest] = {}

        def start_reads() -> None:
            can_defer = len(pending) + len(waiting) > worker_count
            while waiting and len(pending) < worker_count:
                request = waiting.popleft()
                pending[start_thread(partial(self._read_verified_page, request, limit, can_defer))] = request

        while pending or waiting:
            if process_id != os.getpid():  # A forked process has none of the threads.
                process_id = os.getpid()
                waiting.extendleft(pending.values())
                pending.clear()
            start_reads()
            completed = wait(pending, return_when=FIRST_COMPLETED).done
            future = next(future for future in pending if future in completed)  # The oldest, so that no segment starves.
            request = pending.pop(future)
            if isinstance(future.exception(), UnavailableError) and self._transport.can_retry(limit):
                waiting.rotate(random.randint(0, len(waiting)))  # The next segments may be in the same partition.
                waiting.append(request)
                continue
            page, limit = future.result(), self._transport.start_call()
            if not page.is_segment_end:
                waiting.appendleft(request.continue_after(page))
            start_reads()
            yield page
            limit = self._transport.start_call()  # The caller's time does not count.

    def read_listing(self, request: PageRequest, record_count: int) -> Listing:
        """Read pages from request until they have record_count records, or the range ends."""
        records: list[Record] = []
        while True:
            page = self._read_page(replace(request, limit=record_count - len(records)), self._transport.start_call(), False)
            records += page.records
            if page.is_segment_end or len(records) >= record_count:
                return Listing(records, None if page.is_segment_end else page.next_token)
            request = request.continue_after(page)

    def _read_verified_page(self, request: PageRequest, limit: TimeLimit, can_defer: bool) -> Page:
        """Return the last page of a segment only if no partition of the segment has lost a write that preceded the scan."""
        try:
            page = self._read_page(request, limit, can_defer)
            if page.is_segment_end:
                for entry in request.range_histories:
                    parameters = {"prefix": request.prefix, "segment": request.format_segment(), "history": entry.history}
                    self._send_history_request("/v1/histories/verify", parameters, can_defer=can_defer)
        except ConditionFailedError as error:
            raise RecoveredError(f"{error}: start a new scan", error.code) from error
        return page

    def _read_page(self, page_request: PageRequest, limit: TimeLimit, can_defer: bool) -> Page:
        request = Request("GET", page_request.format_target(), headers={**self._headers, HISTORY_HEADER: page_request.history})
        owner = page_request.owner_address
        if self._follow_owners and owner and self._retry_times.get(owner, 0) <= time.monotonic():
            try:
                return page_request.parse_reply(self._transport.send_once(owner, request, limit).body)
            except (CutLostError, RecoveredError):
                raise
            except Error:  # From this host, the address may be unreachable or belong to another server.
                self._retry_times[owner] = time.monotonic() + _OWNER_RETRY_SECONDS
        return page_request.parse_reply(self._transport.send_with_retries(request, limit, can_defer=can_defer).body)

    def fetch_histories(self, prefix: bytes) -> tuple[tuple[Recovery, ...], tuple[RangeHistory, ...]]:
        """Return the recoveries and the histories that precede a scan."""
        return parse_history_list(self._send_history_request("/v1/histories", {"prefix": prefix}, can_defer=False))

    def _send_history_request(self, path: str, parameters: Mapping[str, object], *, can_defer: bool) -> bytes:
        limit = self._transport.start_call()
        # The node must stop waiting for unavailable partitions before it counts as silent.
        query = urlencode({**parameters, "timeout_ms": max(int(1000 * limit.idle_seconds / 2), 1)})
        return self._transport.send_with_retries(Request("GET", f"{path}?{query}"), limit, can_defer=can_defer).body
