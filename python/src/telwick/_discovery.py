"""The selection of the one cluster at a client's endpoints."""

import json
import random
import time
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial

from ._errors import Error, UnavailableError, WrongClusterError
from ._http import Request, Sender
from ._socket import TimeLimit
from ._threads import start_thread

# The most that a silent endpoint delays a new client after a majority has answered, and after a minority,
# whose addresses may be stale.
_GRACE_SECONDS = 0.5
_MINORITY_GRACE_SECONDS = 3.0
_MAX_PROBE_COUNT = 64
_PROBE_INTERVAL_SECONDS = 1.0
# The page at the end of the order names the cluster, and needs no partition.
_LAST_PAGE = Request("GET", "/v1/scan?token=t1.AaAW0FI")


class LateEndpoints:
    """Compares the endpoints that have yet to answer with the selected cluster. Calls drive it, so it survives a fork."""

    def __init__(self, sender: Sender) -> None:
        self._sender = sender
        self._selected: dict[str, list[str]] = {}
        self._next_probe_times: dict[str, float] = {}
        self._conflicts: list[str] = []

    def add(self, selected: dict[str, list[str]], probes: dict[Future[str], str], limit: TimeLimit) -> None:
        """Follow probes, which are pending or have failed. selected maps the cluster's ID to its endpoints."""
        self._selected = self._selected or selected
        for probe, address in probes.items():
            self._follow_probe(probe, address, limit)

    def check(self, limit: TimeLimit) -> None:
        """Raise WrongClusterError if an endpoint has answered for another cluster, and repeat the probes that are due."""
        if self._conflicts:
            raise WrongClusterError(self._conflicts[0], "wrong_cluster")
        for address, probe_time in self._next_probe_times.copy().items():
            if probe_time <= time.monotonic():
                self._follow_probe(start_thread(partial(_fetch_cluster_id, self._sender, address, "", limit)), address, limit)

    def _follow_probe(self, probe: Future[str], address: str, limit: TimeLimit) -> None:
        self._next_probe_times[address] = limit.deadline
        probe.add_done_callback(partial(self._record_result, address))

    def _record_result(self, address: str, probe: Future[str]) -> None:
        if isinstance(probe.exception(), UnavailableError):
            self._next_probe_times[address] = time.monotonic() + _PROBE_INTERVAL_SECONDS
            return
        self._next_probe_times.pop(address, None)
        if not probe.exception() and probe.result() not in self._selected:
            self._conflicts.append(_describe_conflict({**self._selected, probe.result(): [address]}))


def discover_cluster(
    sender: Sender, endpoints: Sequence[str], expected_id: str, limit: TimeLimit, late_endpoints: LateEndpoints
) -> tuple[str, str]:
    """Ask all endpoints at once, and return their cluster ID and a random endpoint that answered.

    Raise WrongClusterError if they disagree. With expected_id, the endpoints of other clusters are ignored.
    Without it, late_endpoints receives those that have not answered.
    """
    probed = random.sample(endpoints, min(len(endpoints), _MAX_PROBE_COUNT))
    pending = {start_thread(partial(_fetch_cluster_id, sender, address, expected_id, limit)): address for address in probed}
    addresses_by_id: dict[str, list[str]] = {}
    errors: list[Error] = []
    failed: dict[Future[str], str] = {}
    end_time = limit.deadline
    while pending and time.monotonic() < end_time:
        for future in wait(pending, end_time - time.monotonic(), FIRST_COMPLETED).done:
            address = pending.pop(future)
            try:
                addresses_by_id.setdefault(future.result(), []).append(address)
                is_decided = expected_id or 2 * sum(map(len, addresses_by_id.values())) > len(probed)
                grace_seconds = _GRACE_SECONDS if is_decided else _MINORITY_GRACE_SECONDS
                end_time = min(end_time, time.monotonic() + min(grace_seconds, limit.idle_seconds))
            except Error as probe_error:
                errors.append(probe_error)
                failed[future] = address
    if len(addresses_by_id) > 1:
        raise WrongClusterError(_describe_conflict(addresses_by_id), "wrong_cluster")
    if not addresses_by_id:
        raise _select_error(errors + [UnavailableError("no endpoint has answered") for _ in pending])
    if not expected_id:
        late_endpoints.add(addresses_by_id, pending | failed, limit)
    [(cluster_id, addresses)] = addresses_by_id.items()
    return cluster_id, random.choice(addresses)


def _describe_conflict(addresses_by_id: dict[str, list[str]]) -> str:
    members = ", ".join(f"{addresses[0]} to cluster {cluster_id}" for cluster_id, addresses in addresses_by_id.items())
    return f"the endpoints belong to different clusters: {members}"


def _select_error(errors: list[Error]) -> Error:
    """A dead endpoint must not hide a wrong certificate. But it may be the only one of the expected cluster."""
    retryable = [error for error in errors if isinstance(error, UnavailableError)]
    refusals = [error for error in errors if error not in retryable]
    if retryable and refusals and isinstance(refusals[0], WrongClusterError):
        return UnavailableError(f"{retryable[0]}; {refusals[0]}")
    return [*refusals, *retryable][0]


def _fetch_cluster_id(sender: Sender, address: str, expected_id: str, limit: TimeLimit) -> str:
    body = sender.send(address, _LAST_PAGE, expected_id, limit).body
    try:
        cluster_id = str(json.loads(body)["cluster_id"])
    except (KeyError, TypeError, ValueError) as error:
        raise Error(f"{address} is not the HTTP address of a node: {body[:200]!r}") from error
    if expected_id and cluster_id != expected_id:
        raise WrongClusterError(f"{address} is of cluster {cluster_id}, expected {expected_id}", "wrong_cluster")
    return cluster_id
