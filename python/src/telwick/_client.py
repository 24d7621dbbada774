import base64
import json
import ssl
from collections.abc import Generator, Iterable, Mapping, Sequence
from typing import TypeVar
from urllib.parse import quote

from ._checkpoint import Checkpoint
from ._errors import Error
from ._page import Page, PageRequest, Record, parse_recoveries
from ._position import find_tag
from ._scanner import Scanner
from ._transport import Request, Transport

_Key = TypeVar("_Key", bound=bytes | str)

_DEFAULT_SEGMENT_COUNT = 16
_DEFAULT_WORKER_COUNT = 4


class Client:
    """A client of one cluster, which threads may share. A str key or value is encoded as UTF-8.

    endpoints are the --http-listen addresses of any nodes, as a sequence or separated by commas.
    timeout_seconds bounds each call or page, with its retries. With follow_owners, scans also
    connect to the nodes that hold the records.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        tls: ssl.SSLContext | None = None,
        timeout_seconds: float = 30.0,
        use_compression: bool = True,
        follow_owners: bool = True,
    ) -> None:
        self._transport = Transport(endpoints.split(",") if isinstance(endpoints, str) else endpoints, tls, timeout_seconds)
        self._scanner = Scanner(self._transport, use_compression, follow_owners)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the idle connections."""
        self._transport.close()

    def get(self, key: bytes | str) -> Record | None:
        """Return the record of key, or None if it is absent."""
        try:
            response = self._transport.send_with_retries(Request("GET", _format_key_target(key)))
        except Error as error:
            if error.code == "not_found":
                return None
            raise
        # A proxy that compresses the response marks its ETag as weak.
        return Record(_encode_text(key), response.data, int(response.headers["ETag"].removeprefix("W/").strip('"')))

    def put(self, key: bytes | str, value: bytes | str, *, if_version: int | None = None, if_absent: bool = False) -> int:
        """Store value, and return its version. Raise ConditionFailedError if a condition does not hold."""
        request = Request("PUT", _format_key_target(key), _encode_text(value), _format_condition(if_version, if_absent))
        return int(json.loads(self._transport.send_with_retries(request).data)["version"])

    def delete(self, key: bytes | str, *, if_version: int | None = None) -> None:
        """Delete key, which may be absent. Raise ConditionFailedError if its version is not if_version."""
        self._transport.send_with_retries(Request("DELETE", _format_key_target(key), headers=_format_condition(if_version)))

    def write_batch(self, mutations: Mapping[_Key, bytes | str | None] | Iterable[tuple[_Key, bytes | str | None]]) -> None:
        """Apply up to 10,000 mutations and 16 MiB, not atomically. The value None deletes its key."""
        encoded = [
            {"key": _encode_base64(key), "delete": True}
            if value is None
            else {"key": _encode_base64(key), "value": _encode_base64(value)}
            for key, value in (mutations.items() if isinstance(mutations, Mapping) else mutations)
        ]
        if encoded:
            self._transport.send_with_retries(Request("POST", "/v1/batch", json.dumps({"mutations": encoded}).encode()))

    def scan(self, prefix: bytes | str = b"", *, keys_only: bool = False) -> Generator[Record, None, None]:
        """Yield the records whose keys start with prefix: in key order if it has a whole {tag}, otherwise unordered."""
        for page in self.scan_pages(self.start_scan(prefix, segment_count=_DEFAULT_WORKER_COUNT), keys_only=keys_only):
            yield from page.records

    def start_scan(self, prefix: bytes | str = b"", *, segment_count: int = _DEFAULT_SEGMENT_COUNT) -> Checkpoint:
        """Return the checkpoint of a scan that has read nothing. A prefix with a whole {tag} gets one segment."""
        if segment_count < 1:
            raise ValueError(f"segment_count is {segment_count}: expected at least 1")
        prefix = _encode_text(prefix)
        # Only a tag narrows the first page, so that the scan does not depend on another partition.
        probe_prefix = b""
        if find_tag(prefix):
            segment_count, probe_prefix = 1, prefix
        response = self._transport.send_with_retries(
            Request("GET", f"/v1/scan?limit=1&keys_only=true&prefix={quote(probe_prefix)}")
        )
        reply = json.loads(response.data)
        recoveries = parse_recoveries(reply.get("recoveries", ()))
        return Checkpoint(reply["cluster_id"], prefix, segment_count, dict.fromkeys(range(segment_count), ""), recoveries)

    def scan_pages(
        self,
        checkpoint: Checkpoint,
        *,
        worker_count: int = _DEFAULT_WORKER_COUNT,
        limit: int | None = None,
        keys_only: bool = False,
    ) -> Generator[Page, None, None]:
        """Yield the unread pages of checkpoint, of at most limit records, from worker_count segments at a time.

        It does not change checkpoint: call Checkpoint.acknowledge_page after processing each page.
        """
        requests = [
            PageRequest(
                checkpoint.cluster_id,
                checkpoint.prefix,
                index,
                checkpoint.segment_count,
                token,
                limit,
                keys_only,
                checkpoint.recoveries,
            )
            for index, token in checkpoint.tokens.items()
        ]
        return self._scanner.read_pages(requests, worker_count)


def _encode_text(content: bytes | str) -> bytes:
    # memoryview raises TypeError for None or an int, which must not become an empty or zero-filled value.
    return content.encode() if isinstance(content, str) else bytes(memoryview(content))


def _encode_base64(content: bytes | str) -> str:
    return base64.b64encode(_encode_text(content)).decode()


def _format_key_target(key: bytes | str) -> str:
    return "/v1/kv/" + quote(_encode_text(key), safe="").replace(".", "%2E")  # URL normalization would remove "..".


def _format_condition(if_version: int | None, if_absent: bool = False) -> dict[str, str]:
    if if_version is None:
        return {"If-None-Match": "*"} if if_absent else {}
    if if_absent:
        raise ValueError("if_version and if_absent exclude each other")
    return {"If-Match": f'"{if_version:d}"'}
