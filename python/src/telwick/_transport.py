import json
import os
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import urllib3

from ._errors import ConditionFailedError, Error, OutcomeUnknownError, UnavailableError

_TLS_SERVER_NAME = "telwick"  # Every node certificate has this name.
_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 2.0
_MAX_POOL_COUNT = 64
_MAX_IDLE_CONNECTIONS_PER_NODE = 16


def load_tls(certs_directory: str | os.PathLike[str]) -> ssl.SSLContext:
    """Load ca.crt, client.crt and client.key from a directory that `telwick certs` wrote."""
    directory = Path(certs_directory)
    try:
        context = ssl.create_default_context(cafile=directory / "ca.crt")
        context.load_cert_chain(directory / "client.crt", directory / "client.key")
    except OSError as error:
        raise ValueError(f"cannot load ca.crt, client.crt and client.key from {directory}: {error}") from error
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)

    @property
    def is_write(self) -> bool:
        return self.method != "GET"


class Transport:
    """Sends requests to one endpoint until it fails, and then to the next."""

    def __init__(self, endpoints: Sequence[str], tls: ssl.SSLContext | None, timeout_seconds: float) -> None:
        if not endpoints:
            raise ValueError("endpoints is empty")
        if not 0 < timeout_seconds < float("inf"):
            raise ValueError(f"timeout_seconds is {timeout_seconds}: expected a positive, finite number")
        self._scheme = "https" if tls else "http"
        self._endpoints = [self._parse_endpoint(endpoint) for endpoint in endpoints]
        self._endpoint_index = random.randrange(len(endpoints))
        self._timeout_seconds = timeout_seconds
        self._pools = urllib3.PoolManager(
            _MAX_POOL_COUNT, maxsize=_MAX_IDLE_CONNECTIONS_PER_NODE, ssl_context=tls, server_hostname=_TLS_SERVER_NAME
        )
        self._process_id = os.getpid()

    def _parse_endpoint(self, endpoint: str) -> str:
        address = endpoint.strip().removeprefix(f"{self._scheme}://").removesuffix("/")
        if "/" in address or not urllib3.util.parse_url(f"//{address}").port:
            raise ValueError(f"endpoint {endpoint!r}: expected HOST:PORT, or http://HOST:PORT without tls, or https:// with it")
        return address

    def close(self) -> None:
        self._pools.clear()

    def send_with_retries(self, request: Request) -> urllib3.BaseHTTPResponse:
        """Repeat request until the timeout, but only while it is known to have had no effect."""
        deadline = time.monotonic() + self._timeout_seconds
        remaining_seconds, backoff_seconds = self._timeout_seconds, _MIN_BACKOFF_SECONDS
        index = self._endpoint_index
        while True:
            try:
                return self.send_once(self._endpoints[index], request, remaining_seconds)
            except (UnavailableError, OutcomeUnknownError) as error:
                index = self._endpoint_index = (index + 1) % len(self._endpoints)
                delay_seconds = random.uniform(0.5, 1) * backoff_seconds
                remaining_seconds = deadline - time.monotonic() - delay_seconds
                if isinstance(error, OutcomeUnknownError) or remaining_seconds <= 0:
                    raise
            time.sleep(delay_seconds)
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    def send_once(self, address: str, request: Request, remaining_seconds: float = float("inf")) -> urllib3.BaseHTTPResponse:
        """Return a response with status 200, or raise Error."""
        if self._process_id != os.getpid():  # A forked process must not read its parent's responses.
            self._pools.clear()
            self._process_id = os.getpid()
        attempt_seconds = self._timeout_seconds / 3  # A silent node must leave time for another.
        timeout = urllib3.Timeout(
            total=min(remaining_seconds, self._timeout_seconds),
            connect=attempt_seconds,  # It also bounds the sending of the body.
            read=None if request.is_write else attempt_seconds,
        )
        try:
            pool = self._pools.connection_from_url(f"{self._scheme}://{address}")
            response = pool.urlopen(
                request.method, request.target, request.body, request.headers, retries=False, redirect=False, timeout=timeout
            )
        except urllib3.exceptions.HTTPError as error:
            raise _convert_transfer_error(address, request, error) from error
        if response.status != 200:
            raise _convert_error_response(address, request, response)
        return response


def _convert_transfer_error(address: str, request: Request, error: urllib3.exceptions.HTTPError) -> Error:
    message = f"{address}: {error}"
    if any(isinstance(argument, ssl.SSLCertVerificationError) for argument in error.args):
        return Error(message)
    is_unsent = isinstance(error, urllib3.exceptions.NewConnectionError | urllib3.exceptions.ConnectTimeoutError)
    return OutcomeUnknownError(message) if request.is_write and not is_unsent else UnavailableError(message)


def _convert_error_response(address: str, request: Request, response: urllib3.BaseHTTPResponse) -> Error:
    try:
        details = json.loads(response.data)["error"]
        code, message, is_retryable = details["code"], f"{address}: {details['message']}", details["retryable"]
    except (KeyError, TypeError, ValueError):  # A proxy's response, for example.
        code, message = "", f"{address}: HTTP status {response.status}: {response.data[:200]!r}"
        is_retryable = response.status == 429 or response.status >= 500
    if code == "condition_failed":
        return ConditionFailedError(message, code)
    if request.is_write and response.status >= 500:
        return OutcomeUnknownError(message, code)
    return UnavailableError(message, code) if is_retryable else Error(message, code)
