"""One attempt of a request. Its error states whether a write may have been applied."""

import http.client
import json
import os
import ssl
import time
import zlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from ._errors import (
    ConditionFailedError,
    CutLostError,
    Error,
    HeldError,
    NotAtomicError,
    OutcomeUnknownError,
    UnavailableError,
    WrongClusterError,
)
from ._pool import SocketPool
from ._socket import LimitedSocket, TimeLimit

_MAX_RESPONSE_SIZE = 32 << 20
_MAX_TIMEOUT_MS = 24 * 3600 * 1000
_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS
# With TLS 1.3, these arrive in place of the first response, from a node that has read no request.
_CERTIFICATE_ALERTS = ("ALERT_BAD_CERTIFICATE", "ALERT_CERTIFICATE_", "ALERT_UNKNOWN_CA", "ALERT_UNSUPPORTED_CERTIFICATE")


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    # Only for a request that is harmless even if an abandoned attempt arrives after the call has returned.
    is_repeatable: bool = False

    @property
    def is_write(self) -> bool:
        return self.method != "GET" and not self.is_repeatable


@dataclass(frozen=True)
class Response:
    status: int
    etag: str
    body: bytes


def split_address(address: str) -> tuple[str, int]:
    """Return the host and port of HOST:PORT, or raise ValueError."""
    parts = urlsplit(f"//{address}")
    if parts.netloc != address or "@" in address or not parts.hostname or not parts.port:
        raise ValueError("expected HOST:PORT")
    return parts.hostname, parts.port


class Sender:
    """Sends requests over pooled connections. Threads and forked processes may share it."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self._tls = tls
        self._pool = SocketPool()

    def _get_pool(self) -> SocketPool:
        if self._pool.process_id != os.getpid():
            self._pool = SocketPool()
        return self._pool

    def close(self) -> None:
        self._get_pool().close()

    def send(self, address: str, request: Request, cluster_id: str, limit: TimeLimit) -> Response:
        """Return a response with status 200, or raise Error. Unless cluster_id is empty, only that cluster serves request."""
        pool, socket, is_sent, is_reusable = self._get_pool(), None, False, False
        try:
            host, port = split_address(address)
            socket = pool.take_socket(address) or LimitedSocket(host, port, self._tls, limit)
            socket.limit = limit
            connection = http.client.HTTPConnection(host, port)
            connection.sock = socket
            headers = {**request.headers, "Telwick-Cluster-Id": cluster_id} if cluster_id else {**request.headers}
            if request.is_write:  # An overloaded node then refuses the write before its outcome would be unknown.
                headers["Telwick-Timeout-Ms"] = str(min(max(int(1000 * (limit.deadline - time.monotonic())), 1), _MAX_TIMEOUT_MS))
            try:
                connection.request(request.method, request.target, request.body, headers)
                is_sent = True
            except (ConnectionError, ssl.SSLEOFError):
                pass  # The node may have sent the reason before it closed the connection.
            if request.is_write:  # No other node can be asked, so the wait may use all of the time.
                socket.limit = TimeLimit(limit.deadline)
            reply = http.client.HTTPResponse(socket, method=request.method)  # type: ignore[arg-type]
            response = _read_response(reply)
            is_reusable = is_sent and not reply.will_close
        except (OSError, ValueError, http.client.HTTPException, zlib.error) as error:
            raise _convert_transfer_error(f"{address}: {error!r}", error, may_apply=is_sent and request.is_write) from error
        finally:
            if socket and is_reusable:
                pool.return_socket(address, socket)
            elif socket:
                socket.disconnect()
        if response.status != 200:
            raise _convert_error_response(address, response, may_apply=is_sent and request.is_write)
        return response


def _read_response(reply: http.client.HTTPResponse) -> Response:
    reply.begin()
    body = reply.read(_MAX_RESPONSE_SIZE)
    is_complete = not reply.read(1) and not reply.length
    if is_complete and reply.getheader("Content-Encoding") == "gzip":
        decompressor = zlib.decompressobj(_GZIP_WINDOW_BITS)
        body = decompressor.decompress(body, _MAX_RESPONSE_SIZE)
        is_complete = decompressor.eof
    if not is_complete:
        raise http.client.HTTPException(f"the response is truncated, or has over {_MAX_RESPONSE_SIZE} bytes")
    return Response(reply.status, reply.getheader("ETag", ""), body)


def _convert_transfer_error(message: str, error: Exception, *, may_apply: bool) -> Error:
    reason = getattr(error, "reason", None) if isinstance(error, ssl.SSLError) else None
    is_refused = any(alert in (reason or "") for alert in _CERTIFICATE_ALERTS)
    is_plaintext_node = reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE") and not may_apply
    if is_refused or is_plaintext_node or isinstance(error, ssl.SSLCertVerificationError):
        return Error(message, "unauthenticated")
    return OutcomeUnknownError(message) if may_apply else UnavailableError(message)


def _convert_error_response(address: str, response: Response, *, may_apply: bool) -> Error:
    try:
        reply = json.loads(response.body)
        details = reply["error"]
        code, message, is_retryable = details["code"], f"{address}: {details['message']}", details["retryable"]
    except (KeyError, TypeError, ValueError):  # A proxy's response, for example.
        code, message = "", f"{address}: HTTP status {response.status}: {response.body[:200]!r}"
        is_retryable = response.status == 429 or response.status >= 500
    if may_apply and not 300 <= response.status < 500:
        return OutcomeUnknownError(message, code)
    if code in ("condition_failed", "held"):
        error = (HeldError if code == "held" else ConditionFailedError)(message, code)
        error.failed_indexes, error.failure_reasons = reply.get("failed_indexes", []), reply.get("failure_reasons", [])
        error.response_body = response.body
        return error
    if code == "not_atomic":
        return NotAtomicError(message, code)
    if code == "cut_lost":
        return CutLostError(message, code)
    if code == "wrong_cluster":
        return WrongClusterError(message, code)
    return UnavailableError(message, code) if is_retryable else Error(message, code)
