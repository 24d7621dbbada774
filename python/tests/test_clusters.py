import socket
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import telwick
from local_cluster import Cluster, find_free_addresses, make_records, start_cluster
from tcp_proxy import relay_unchanged, start_tcp_proxy


@pytest.fixture(scope="module")
def other_cluster(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(binary, tmp_path_factory.mktemp("other")) as started:
        yield started


def test_endpoints_of_two_clusters_are_refused(cluster: Cluster, other_cluster: Cluster, client: telwick.Client) -> None:
    mixed = telwick.Client([*cluster.endpoints[:2], other_cluster.endpoints[0]])
    for call in (lambda: mixed.put("a", "1"), lambda: mixed.get("a"), lambda: list(mixed.scan())):
        with pytest.raises(telwick.WrongClusterError, match="different clusters"):
            call()
    assert list(client.scan()) == list(telwick.Client(other_cluster.endpoints).scan()) == []


def test_minority_of_endpoints_does_not_select_the_cluster(
    cluster: Cluster, other_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def relay_slowly(data: bytes, destination: socket.socket) -> bool:
        time.sleep(1)
        return relay_unchanged(data, destination)

    monkeypatch.setattr("telwick._discovery._MINORITY_GRACE_SECONDS", 60)  # For a loaded machine.
    with start_tcp_proxy(cluster.endpoints[0]) as proxy:
        proxy.relay_request = relay_slowly
        with pytest.raises(telwick.WrongClusterError, match="different clusters"):
            telwick.Client([proxy.address, other_cluster.endpoints[0]]).get("a")


def repeat_gets(client: telwick.Client, deadline: float) -> None:
    while time.monotonic() < deadline:
        client.get("a")


def test_late_answer_of_a_second_cluster_ends_the_client(cluster: Cluster, other_cluster: Cluster) -> None:
    first_call_done = threading.Event()

    def relay_late(data: bytes, destination: socket.socket) -> bool:
        return first_call_done.wait(120) and relay_unchanged(data, destination)

    with start_tcp_proxy(other_cluster.endpoints[0]) as proxy:
        proxy.relay_request = relay_late
        mixed = telwick.Client([*cluster.endpoints[:2], proxy.address], timeout_seconds=180)
        mixed.get("a")
        first_call_done.set()
        with pytest.raises(telwick.WrongClusterError, match="different clusters"):
            repeat_gets(mixed, time.monotonic() + 60)


def test_endpoint_that_was_down_ends_the_client_if_it_is_of_a_second_cluster(cluster: Cluster, other_cluster: Cluster) -> None:
    with start_tcp_proxy(find_free_addresses(1)[0]) as proxy:
        mixed = telwick.Client([*cluster.endpoints[:2], proxy.address])
        assert mixed.get("a") is None
        proxy.target = other_cluster.endpoints[0]
        with pytest.raises(telwick.WrongClusterError, match="different clusters"):
            repeat_gets(mixed, time.monotonic() + 20)


def test_cluster_id_selects_the_endpoints(cluster: Cluster, other_cluster: Cluster, client: telwick.Client) -> None:
    cluster_id, records = client.start_scan().cluster_id, make_records(b"key", 20)
    for key, value in records.items():
        telwick.Client([cluster.endpoints[0], *other_cluster.endpoints], cluster_id=cluster_id).put(key, value)
    assert {record.key: record.value for record in client.scan()} == records
    with pytest.raises(telwick.WrongClusterError, match=cluster_id):
        telwick.Client(other_cluster.endpoints, cluster_id=cluster_id).get("a")
    with pytest.raises(telwick.UnavailableError):  # The endpoint that does not answer may be restarting.
        telwick.Client([*find_free_addresses(1), *other_cluster.endpoints], cluster_id=cluster_id, timeout_seconds=1).get("a")
    with pytest.raises(ValueError, match="cluster_id"):
        telwick.Client(cluster.endpoints, cluster_id="")


def test_endpoint_that_changes_its_cluster_gets_no_write(
    cluster: Cluster, other_cluster: Cluster, client: telwick.Client
) -> None:
    with start_tcp_proxy(cluster.endpoints[0]) as proxy:
        alone = telwick.Client(proxy.address)
        pairs = [telwick.Client([proxy.address, cluster.endpoints[1]]) for _ in range(20)]
        for connected in (alone, *pairs):
            assert connected.get("a") is None
            connected.close()
        proxy.target = other_cluster.endpoints[0]
        with pytest.raises(telwick.WrongClusterError):
            alone.put("a", "1")
        for index, connected in enumerate(pairs):
            connected.put(f"key{index}", "")
    assert len(list(client.scan())) == len(pairs)
    assert list(telwick.Client(other_cluster.endpoints).scan()) == []
