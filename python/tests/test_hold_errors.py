import json
from collections.abc import Callable

import pytest

import telwick
from fault_proxy import Response, start_proxy
from local_cluster import Cluster

REFUSAL = 403, b'{"error": {"code": "permission_denied", "message": "the cluster is read-only", "retryable": false}}'


def build_removal_page(removed_count: int) -> Response:
    return 200, json.dumps({"removed_count": removed_count, "next_token": "token", "done": False}).encode()


def add_holds(client: telwick.Client) -> None:
    client.add_holds(telwick.Hold("case", key=str(index)) for index in range(10_001))


def remove_holds(client: telwick.Client) -> None:
    client.remove_holds("case")


@pytest.mark.parametrize(
    ("change_holds", "earlier_responses", "expected_type"),
    [
        (add_holds, [], telwick.Error),
        (add_holds, [(200, b"{}")], telwick.OutcomeUnknownError),
        (remove_holds, [build_removal_page(0)], telwick.Error),
        (remove_holds, [build_removal_page(1), build_removal_page(0)], telwick.OutcomeUnknownError),
    ],
)
def test_refusal_claims_no_effect_only_if_no_hold_has_changed(
    cluster: Cluster,
    change_holds: Callable[[telwick.Client], None],
    earlier_responses: list[Response],
    expected_type: type[telwick.Error],
) -> None:
    responses = iter(earlier_responses)
    with (
        start_proxy(cluster.endpoints[0], lambda _: next(responses, REFUSAL)) as proxy,
        telwick.Client(proxy) as client,
        pytest.raises(telwick.Error) as raised,
    ):
        change_holds(client)
    assert (type(raised.value), raised.value.code) == (expected_type, "permission_denied")
