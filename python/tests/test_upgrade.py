"""The histories beside endpoints of the previous release, which lack their paths."""

import json
from collections.abc import Iterator

import pytest

import telwick
from telwick._http import Request, Response
from telwick._range_history import RangeHistory, fetch_range_histories, verify_range_history
from telwick._socket import TimeLimit
from telwick._transport import Transport

HISTORY = RangeHistory("start", "end", True, "history")
NOT_FOUND = telwick.Error("no such path", "not_found")
UNAVAILABLE = telwick.UnavailableError("connection refused")


class ScriptedTransport(Transport):
    """Starts at an endpoint of the previous release. The other endpoint raises errors, and then lists HISTORY."""

    def __init__(self, errors: Iterator[telwick.Error]) -> None:
        super().__init__(["old:1", "other:1"], None, 30, "")
        self._discovered_ids.append("cluster")
        self._current_endpoint, self._errors = "old:1", errors

    def send_once(self, address: str, request: Request, limit: TimeLimit) -> Response:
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
