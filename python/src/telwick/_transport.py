"""The only retry layer."""

import math
import random
import ssl
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from ._discovery import LateEndpoints, discover_cluster
from ._errors import Error, OutcomeUnknownError, UnavailableError
from ._http import Request, Response, Sender, split_address
from ._socket import TimeLimit

_Result = TypeVar("_Result")

_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 2.0
_DEFER_SECONDS = 1.0
# After "overloaded", the backoff is at least the time in which a node drains its queue.
_OVERLOAD_BACKOFF_SECONDS = 0.25
# No attempt then starts in the second half of the timeout, or in this much at its end if that is less.
_OVERLOAD_RESERVE_SECONDS = 1.0
# No attempt starts in this share of the timeout: a write that it interrupted would have an unknown outcome.
_FINAL_TIMEOUT_SHARE = 0.1
# Another endpoint may accept a request that one has refused with these codes.
_ENDPOINT_ERROR_CODES = ("unauthenticated", "wrong_cluster")


class Transport:
    """Sends the requests of one cluster to one endpoint until it fails, and then to the next. It holds no lock."""

    def __init__(self, endpoints: Sequence[str], tls: ssl.SSLContext | None, timeout_seconds: float, cluster_id: str) -> None:
        if not endpoints:
            raise ValueError("endpoints is empty")
        if not 0 < timeout_seconds < float("inf"):
            raise ValueError(f"timeout_seconds is {timeout_seconds}: expected a positive, finite number")
        self._endpoints = list({_parse_endpoint(endpoint, "https" if tls else "http") for endpoint in endpoints})
        self._current_endpoint = ""
        self._timeout_seconds = timeout_seconds
        self._sender = Sender(tls)
        self._expected_cluster_id = cluster_id
        self._discovered_ids: list[str] = []  # The first one holds, also if threads discover at the same time.
        self._late_endpoints = LateEndpoints(self._sender)

    def close(self) -> None:
        self._sender.close()

    def start_call(self) -> TimeLimit:
        """Return the limit of a call, in which a silent node leaves time for another."""
        return TimeLimit(time.monotonic() + self._timeout_seconds, self._timeout_seconds / 3)

    def get_cluster_id(self, limit: TimeLimit) -> str:
        if not self._discovered_ids:
            cluster_id, self._current_endpoint = self._retry(
                lambda: discover_cluster(self._sender, self._endpoints, self._expected_cluster_id, limit, self._late_endpoints),
                limit,
            )
            self._discovered_ids.append(cluster_id)
        self._late_endpoints.check(limit)
        return self._discovered_ids[0]

    def send_once(self, address: str, request: Request, limit: TimeLimit) -> Response:
        return self._sender.send(address, request, self.get_cluster_id(limit), limit)

    def send_with_retries(self, request: Request, limit: TimeLimit | None = None, *, can_defer: bool = False) -> Response:
        """Repeat request until the end of limit, or of a new call, but only while it is known to have had no effect.

        With can_defer the caller has other work, so no attempt starts after _DEFER_SECONDS.
        """
        call_limit = limit or self.start_call()
        self.get_cluster_id(call_limit)
        refusing: set[str] = set()

        def send_to_current_endpoint() -> Response:
            address = self._current_endpoint
            try:
                return self.send_once(address, request, call_limit)
            except Error as error:
                is_refusal = error.code in _ENDPOINT_ERROR_CODES
                if is_refusal or isinstance(error, UnavailableError | OutcomeUnknownError):
                    self._current_endpoint = self._endpoints[(self._endpoints.index(address) + 1) % len(self._endpoints)]
                if is_refusal:
                    refusing.add(address)
                    if len(refusing) < len(self._endpoints):
                        raise UnavailableError(str(error)) from error
                raise

        return self._retry(send_to_current_endpoint, call_limit, _DEFER_SECONDS if can_defer else math.inf)

    def can_retry(self, limit: TimeLimit, delay_seconds: float = _MIN_BACKOFF_SECONDS) -> bool:
        return time.monotonic() + delay_seconds < limit.deadline - _FINAL_TIMEOUT_SHARE * self._timeout_seconds

    def _retry(self, attempt: Callable[[], _Result], limit: TimeLimit, retry_seconds: float = math.inf) -> _Result:
        backoff_seconds, end_time = _MIN_BACKOFF_SECONDS, time.monotonic() + retry_seconds
        while True:
            try:
                return attempt()
            except UnavailableError as error:
                if error.code == "overloaded":
                    backoff_seconds = max(backoff_seconds, _OVERLOAD_BACKOFF_SECONDS)
                delay_seconds = random.uniform(0.5, 1) * backoff_seconds
                reserved_seconds = min(self._timeout_seconds / 2, _OVERLOAD_RESERVE_SECONDS)
                is_late = error.code == "overloaded" and time.monotonic() + delay_seconds > limit.deadline - reserved_seconds
                if is_late or not self.can_retry(limit, delay_seconds) or time.monotonic() >= end_time:
                    raise
            time.sleep(delay_seconds)
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)


def _parse_endpoint(endpoint: str, scheme: str) -> str:
    address = endpoint.strip().removeprefix(f"{scheme}://").removesuffix("/")
    try:
        split_address(address)
    except ValueError as error:
        message = f"endpoint {endpoint!r}: expected HOST:PORT, or http://HOST:PORT without tls, or https:// with it"
        raise ValueError(message) from error
    return address
