"""The histories beside endpoints of the previous release, which lack their paths."""

import json
from base64 import urlsafe_b64encode
from collections.abc import Iterator
from itertools import repeat

import pytest

import telwick
from telwick._http import Request, Response
from telwick._range_history import RangeHistory, fetch_range_histories, verify_range_history
from telwick._socket import TimeLimit
from telwick._transport import Transport

LIST_TIME = 1_800_000_000
HISTORY = RangeHistory(
    "start", "end", True, "h1.cluster." + urlsafe_b64encode((LIST_TIME * 10**6).to_bytes(8) + b"head").decode()
)
NOT_FOUND = telwick.Error("no such path", "not_found")
UNAVAILABLE = telwick.UnavailableError("connection refused")


class ScriptedTransport(Transport):
    """Starts at an endpoint of the previous release, up since start_time. The other raises errors, and then lists HISTORY."""

    def __init__(self, errors: Iterator[telwick.Error], start_time: float = LIST_TIME + 1) -> None:
        super().__init__(["old:1", "other:1"], None, 30, "")
        self._discovered_ids.append("cluster")
        self._current_endpoint, self._errors = "old:1", errors
        self._start_time = start_time
        self.idle_limits: list[float] = []

    def send_once(self, address: str, request: Request, limit: TimeLimit) -> Response:
        if request.target == "/metrics":
            if address != "old:1":
                raise UNAVAILABLE
            return Response(200, "", f"up 1\nprocess_start_time_seconds {self._start_time:.11e}\n".encode())
        if address != "old:1":
            self.idle_limits.append(limit.idle_seconds)
        if error := NOT_FOUND if address == "old:1" else next(self._errors, None):
            raise error
        return Response(200, "", json.dumps({"histories": [HISTORY._asdict()]}).encode())


def test_histories_come_from_the_upgraded_endpoint() -> None:
    assert fetch_range_histories(ScriptedTransport(iter([])), b"") == ((HISTORY,), False)


@pytest.mark.parametrize("error", [NOT_FOUND, UNAVAILABLE])
def test_scan_starts_without_an_upgraded_endpoint(error: telwick.Error) -> None:
    assert fetch_range_histories(ScriptedTransport(iter([error])), b"") == ((), True)


def test_verification_waits_for_the_upgraded_endpoint() -> None:
    transport = ScriptedTransport(iter([UNAVAILABLE, telwick.ConditionFailedError("lost writes", "condition_failed")]))
    with pytest.raises(telwick.ConditionFailedError):
        verify_range_history(transport, HISTORY, b"", "0/1", can_defer=False)


def test_verification_passes_beside_an_unavailable_endpoint_if_another_has_not_restarted() -> None:
    verify_range_history(ScriptedTransport(repeat(UNAVAILABLE), LIST_TIME - 2), HISTORY, b"", "0/1", can_defer=True)
    with pytest.raises(telwick.UnavailableError):
        verify_range_history(ScriptedTransport(repeat(UNAVAILABLE), LIST_TIME - 0.5), HISTORY, b"", "0/1", can_defer=True)


def test_silent_endpoint_delays_the_start_of_a_scan_by_two_seconds() -> None:
    transport = ScriptedTransport(repeat(UNAVAILABLE))
    fetch_range_histories(transport, b"")
    assert transport.idle_limits == [2]


def test_silent_endpoint_delays_only_the_first_verification() -> None:
    transport = ScriptedTransport(repeat(UNAVAILABLE), LIST_TIME - 2)
    for index in range(16):
        verify_range_history(transport, HISTORY, b"", f"{index}/16", can_defer=True)
    assert transport.idle_limits == [2]


def test_verification_after_a_failed_search_asks_the_upgraded_endpoint_if_the_others_have_restarted() -> None:
    transport = ScriptedTransport(iter([UNAVAILABLE, telwick.ConditionFailedError("lost writes", "condition_failed")]))
    fetch_range_histories(transport, b"")
    with pytest.raises(telwick.ConditionFailedError):
        verify_range_history(transport, HISTORY, b"", "0/1", can_defer=False)
