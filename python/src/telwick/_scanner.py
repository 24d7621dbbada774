import time
from collections.abc import Generator, Iterable
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import replace
from itertools import islice

from ._errors import Error, RecoveredError
from ._page import Page, PageRequest
from ._transport import Request, Transport

_OWNER_RETRY_SECONDS = 600.0


class Scanner:
    def __init__(self, transport: Transport, use_compression: bool, follow_owners: bool) -> None:
        self._transport = transport
        self._headers = {"Accept-Encoding": "gzip" if use_compression else "identity"}
        self._follow_owners = follow_owners
        self._retry_times: dict[str, float] = {}  # By owner address.

    def read_pages(self, first_requests: Iterable[PageRequest], worker_count: int) -> Generator[Page, None, None]:
        """Yield the pages of each segment in order. At most worker_count pages are read ahead."""
        unstarted = iter(first_requests)
        executor = ThreadPoolExecutor(worker_count, thread_name_prefix="telwick-scan")
        try:
            pending = {executor.submit(self._read_page, request): request for request in islice(unstarted, worker_count)}
            while pending:
                for future in wait(pending, return_when=FIRST_COMPLETED).done:
                    page = future.result()
                    continuation = replace(pending.pop(future), token=page.next_token, owner_address=page.next_address)
                    following = next(unstarted, None) if page.is_segment_end else continuation
                    if following:
                        pending[executor.submit(self._read_page, following)] = following
                    yield page
        finally:
            executor.shutdown(wait=False, cancel_futures=True)

    def _read_page(self, page_request: PageRequest) -> Page:
        request = Request("GET", page_request.format_target(), headers=self._headers)
        owner = page_request.owner_address
        if self._follow_owners and owner and self._retry_times.get(owner, 0) <= time.monotonic():
            try:
                return page_request.parse_reply(self._transport.send_once(owner, request).data)
            except RecoveredError:
                raise
            except Error:  # From this host, the address may be unreachable or belong to another server.
                self._retry_times[owner] = time.monotonic() + _OWNER_RETRY_SECONDS
        return page_request.parse_reply(self._transport.send_with_retries(request).data)
