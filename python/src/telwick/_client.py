import json
import ssl
from collections.abc import Generator, Iterable, Sequence
from dataclasses import replace
from urllib.parse import quote

from ._batch import BatchResult, Mutations, send_batch
from ._checkpoint import Checkpoint
from ._cut import Cut, build_create_request, build_delete_request, build_renew_request, get_cut_id, parse_cuts
from ._encoding import encode_contains, encode_key, encode_text, encode_value
from ._errors import Error, OutcomeUnknownError
from ._hold import Hold, add_holds, list_holds, remove_holds
from ._http import Request
from ._keys import delete_prefix, fetch_records
from ._page import Listing, Page, PageRequest, Record
from ._position import find_tag
from ._scanner import Scanner
from ._transport import Transport

_DEFAULT_SEGMENT_COUNT = 16
_DEFAULT_WORKER_COUNT = 4
_DEFAULT_CUT_TTL_SECONDS = 3600.0


class Client:
    """A client of one cluster, which threads and forked processes may share. A str key or value is encoded as UTF-8.

    endpoints are the --http-listen addresses of any nodes, as a sequence or separated by commas.
    timeout_seconds bounds each call or page, with its retries. With follow_owners, scans also
    connect to the nodes that hold the records. Without cluster_id, the first call selects the cluster
    of the endpoints, which must agree.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        tls: ssl.SSLContext | None = None,
        timeout_seconds: float = 30.0,
        use_compression: bool = True,
        follow_owners: bool = True,
        cluster_id: str | None = None,
    ) -> None:
        if cluster_id is not None and not (cluster_id.isascii() and cluster_id.isalnum()):
            raise ValueError(f"cluster_id is {cluster_id!r}: expected the ID that `telwick cluster status` prints")
        addresses = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        self._transport = Transport(addresses, tls, timeout_seconds, cluster_id or "")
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
        version = response.etag.removeprefix("W/").strip('"')  # A proxy that compresses the response marks its ETag as weak.
        if not version.isdecimal():
            raise Error(f"the response has the ETag {response.etag!r}: expected a version")
        return Record(encode_text(key), response.body, int(version))

    def get_many(self, keys: Iterable[bytes | str]) -> list[Record | None]:
        """Return the record of each of up to 1,000 keys, or None if it is absent. Keys of one {tag} are read at one moment."""
        return fetch_records(self._transport, keys)

    def put(self, key: bytes | str, value: bytes | str, *, if_version: int | None = None, if_absent: bool = False) -> int:
        """Store value, and return its version. Raise ConditionFailedError if a condition does not hold."""
        request = Request("PUT", _format_key_target(key), encode_value(value), _format_condition(if_version, if_absent))
        body = self._transport.send_with_retries(request).body
        try:
            return int(json.loads(body)["version"])
        except (KeyError, TypeError, ValueError) as error:
            raise OutcomeUnknownError(f"the response has no version: {body[:200]!r}") from error

    def delete(self, key: bytes | str, *, if_version: int | None = None) -> None:
        """Delete key, which may be absent. Raise ConditionFailedError if its version is not if_version."""
        self._transport.send_with_retries(Request("DELETE", _format_key_target(key), headers=_format_condition(if_version)))

    def delete_prefix(self, prefix: bytes | str) -> int:
        """Delete the keys under prefix, which must contain a whole {tag}, and return their count. It is not atomic.

        It skips held keys, and then raises HeldError. After OutcomeUnknownError, call it again.
        """
        return delete_prefix(self._transport, encode_key(prefix))

    def write_batch(self, mutations: Mutations) -> BatchResult:
        """Apply up to 10,000 mutations and 16 MiB, not atomically. Each is a Mutation, or a key and a value; None deletes.

        A failed condition or add raises nothing: the result lists it, and the other mutations are applied.
        A held key raises HeldError, which lists it, after the other mutations are applied.
        """
        return send_batch(self._transport, mutations, is_atomic=False)

    def commit(self, mutations: Mutations) -> BatchResult:
        """Apply up to 1,000 mutations and 4 MiB, with distinct keys of one {tag}, at one moment.

        Raise ConditionFailedError if a condition or an add fails, or NotAtomicError if the tag spans partitions.
        None is then applied.
        """
        return send_batch(self._transport, mutations, is_atomic=True)

    def add_holds(self, holds: Iterable[Hold]) -> None:
        """Return once the cluster enforces holds. It is not atomic, so call it again after an error."""
        add_holds(self._transport, holds)

    def remove_holds(self, case: str) -> int:
        """Remove every hold of case, and return their count. It needs the admin role. Call it again after an error."""
        return remove_holds(self._transport, case)

    def list_holds(self, case: str | None = None) -> Generator[Hold, None, None]:
        """Yield the holds of case, or of every case."""
        return list_holds(self._transport, case)

    def create_cut(self, prefix: bytes | str = b"", *, ttl_seconds: float = _DEFAULT_CUT_TTL_SECONDS) -> Cut:
        """Return a cut with every write that was acknowledged before the call. A prefix with a whole {tag} limits its keys."""
        return parse_cuts(self._transport.send_with_retries(build_create_request(ttl_seconds, encode_key(prefix))).body)[0]

    def renew_cut(self, cut: Cut | str, *, ttl_seconds: float = _DEFAULT_CUT_TTL_SECONDS) -> Cut:
        """Make cut expire ttl_seconds from now, within the setting max-cut-age. Raise CutLostError if it has ended."""
        return parse_cuts(self._transport.send_with_retries(build_renew_request(cut, ttl_seconds)).body)[0]

    def delete_cut(self, cut: Cut | str) -> None:
        """Release cut, which may have ended."""
        self._transport.send_with_retries(build_delete_request(cut))

    def list_cuts(self) -> list[Cut]:
        """Return the cuts, oldest first."""
        return parse_cuts(self._transport.send_with_retries(Request("GET", "/v1/cuts")).body)

    def scan(
        self,
        prefix: bytes | str = b"",
        *,
        contains: bytes | str = b"",
        keys_only: bool = False,
        cut: Cut | str | None = None,
        start_key: bytes | str = b"",
    ) -> Generator[Record, None, None]:
        """Yield the records whose keys start with prefix: in key order if it has a whole {tag}, otherwise unordered.

        contains selects the records whose values contain it.
        start_key omits the records before its position. It is a whole key, which may be absent.
        """
        checkpoint = self.start_scan(prefix, contains=contains, segment_count=_DEFAULT_WORKER_COUNT, cut=cut)
        requests = [replace(request, start_key=encode_key(start_key)) for request in _build_requests(checkpoint, None, keys_only)]
        for page in self._scanner.read_pages(requests, _DEFAULT_WORKER_COUNT):
            yield from page.records

    def list_records(
        self, prefix: bytes | str, limit: int, *, start_key: bytes | str = b"", token: str | None = None, keys_only: bool = False
    ) -> Listing:
        """Return up to limit records under prefix, from start_key or from the next_token of an earlier listing.

        It is for pages that users see: unlike a scan, it does not check for lost writes.
        """
        if limit < 1:
            raise ValueError(f"limit is {limit}: expected at least 1")
        cluster_id = self._transport.get_cluster_id(self._transport.start_call())
        request = PageRequest(cluster_id, encode_key(prefix), 0, 1, token or "", limit, keys_only, None, "", ())
        return self._scanner.read_listing(replace(request, start_key=encode_key(start_key)), limit)

    def start_scan(
        self,
        prefix: bytes | str = b"",
        *,
        contains: bytes | str = b"",
        segment_count: int = _DEFAULT_SEGMENT_COUNT,
        cut: Cut | str | None = None,
    ) -> Checkpoint:
        """Return the checkpoint of a scan that has read nothing. A prefix with a whole {tag} gets one segment.

        With cut, all pages show that state in place of the live records.
        """
        if segment_count < 1:
            raise ValueError(f"segment_count is {segment_count}: expected at least 1")
        prefix, contains = encode_key(prefix), encode_contains(contains)
        if find_tag(prefix):
            segment_count = 1
        cut_id = "" if cut is None else get_cut_id(cut)
        recoveries, histories = ((), ()) if cut_id else self._scanner.fetch_histories(prefix)
        cluster_id = self._transport.get_cluster_id(self._transport.start_call())
        tokens = dict.fromkeys(range(segment_count), "")
        return Checkpoint(cluster_id, prefix, segment_count, tokens, recoveries, {}, histories, cut_id=cut_id, contains=contains)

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
        if worker_count < 1:
            raise ValueError(f"worker_count is {worker_count}: expected at least 1")
        return self._scanner.read_pages(_build_requests(checkpoint, limit, keys_only), worker_count)


def _build_requests(checkpoint: Checkpoint, limit: int | None, keys_only: bool) -> list[PageRequest]:
    """Return the request for the next page of each unfinished segment."""
    return [
        PageRequest(
            checkpoint.cluster_id,
            checkpoint.prefix,
            index,
            checkpoint.segment_count,
            segment.tokens[index],
            limit,
            keys_only,
            checkpoint.recoveries,
            segment.histories[index],
            segment.range_histories + segment.late_histories.get(index, ()),
            checkpoint.cut_id,
            contains=checkpoint.contains,
        )
        for index, segment in checkpoint.split_segments().items()
    ]


def _format_key_target(key: bytes | str) -> str:
    return "/v1/kv/" + quote(encode_key(key), safe="").replace(".", "%2E")  # URL normalization would remove "..".


def _format_condition(if_version: int | None, if_absent: bool = False) -> dict[str, str]:
    if if_version is None:
        return {"If-None-Match": "*"} if if_absent else {}
    if if_absent:
        raise ValueError("if_version and if_absent exclude each other")
    return {"If-Match": f'"{if_version:d}"'}
