import base64
from collections.abc import Iterator
from pathlib import Path

import pytest

import telwick
from local_cluster import TIMEOUT_SECONDS, make_records, start_cluster, start_gateway
from restorable_cluster import RestorableCluster, recover_without_two_nodes, start_restorable_cluster
from telwick._page import RangeHistory, parse_history_list


def test_resumed_scan_fails_after_a_recovery_and_a_new_scan_succeeds(binary: Path, tmp_path: Path) -> None:
    with (
        start_cluster(binary, tmp_path, node_count=5) as cluster,
        start_gateway(binary, cluster) as gateway_address,
        telwick.Client(cluster.endpoints) as client,
        telwick.Client(gateway_address) as gateway_client,
    ):
        client.write_batch(make_records(b"key", 300))
        assert len(list(gateway_client.scan())) == 300  # The gateway has the routes that precede the recovery.
        checkpoint = client.start_scan(segment_count=2)
        checkpoint.acknowledge_page(next(client.scan_pages(checkpoint, worker_count=1, limit=10)))

        recover_without_two_nodes(binary, cluster)

        for reader in (client, gateway_client):
            segments = telwick.Checkpoint.from_json(checkpoint.to_json()).split_segments()
            for index in (0, 1):  # Only the first has a token.
                with pytest.raises(telwick.RecoveredError, match=r"interval \[t1\..*through a recovery"):
                    next(reader.scan_pages(segments[index]))

            restarted = telwick.Checkpoint.from_json(reader.start_scan().to_json())
            assert restarted.recoveries
            assert sum(len(page.records) for page in reader.scan_pages(restarted, limit=10)) == 300


@pytest.fixture
def restorable(binary: Path, tmp_path: Path) -> Iterator[RestorableCluster]:
    with start_restorable_cluster(binary, tmp_path) as started:
        yield started


@pytest.mark.parametrize("lost_prefix", [b"lost", b"{lost}"])
def test_scan_survives_a_restart_and_fails_after_a_restore(restorable: RestorableCluster, lost_prefix: bytes) -> None:
    client = restorable.client
    client.write_batch(make_records(lost_prefix, 300))
    checkpoint = client.start_scan(segment_count=2)
    checkpoint.acknowledge_page(next(client.scan_pages(checkpoint, worker_count=1, limit=10)))
    restorable.restart_nodes()
    assert sum(len(page.records) for page in client.scan_pages(checkpoint)) == 590

    restorable.restore_disks()
    client.write_batch(make_records(b"later", 3000))
    for segment in telwick.Checkpoint.from_json(checkpoint.to_json()).split_segments().values():
        with pytest.raises(telwick.RecoveredError, match="restore of every disk"):
            list(client.scan_pages(segment, limit=20))
    assert len(list(client.scan())) == 3300


@pytest.mark.parametrize("is_restored", [False, True])
def test_scan_that_starts_during_an_outage_fails_only_after_a_restore(restorable: RestorableCluster, is_restored: bool) -> None:
    client = telwick.Client(restorable.cluster.endpoints[0], timeout_seconds=TIMEOUT_SECONDS)
    client.write_batch(make_records(b"lost", 300))
    for process in restorable.cluster.processes[1:]:
        process.kill()
        process.wait()
    checkpoint = telwick.Checkpoint.from_json(client.start_scan(segment_count=2).to_json())
    assert [history.is_complete for history in checkpoint.range_histories] == [False]
    if is_restored:
        restorable.restore_disks()
        for segment in checkpoint.split_segments().values():
            with pytest.raises(telwick.RecoveredError, match="restore of every disk"):
                list(client.scan_pages(segment))
    else:
        restorable.restart_nodes()
        assert sum(len(page.records) for page in client.scan_pages(checkpoint)) == 600


def test_scan_does_not_start_from_a_partial_list_of_the_last_release() -> None:
    with pytest.raises(telwick.UnavailableError, match=r"newer than release 0\.3\.0"):
        parse_history_list(b'{"histories": [], "is_partial": true, "recoveries": []}')


def test_segment_verifies_every_history_if_its_own_is_incomplete() -> None:
    middle = "t1." + base64.urlsafe_b64encode(b"\x00\x80" + bytes(11)).decode().rstrip("=")
    first, second = (
        RangeHistory("t1.AAAAAAAAAAAAu-Voow", middle, True, "first"),
        RangeHistory(middle, "t1.AaAW0FI", False, "second"),
    )
    checkpoint = telwick.Checkpoint("cluster", b"", 2, {0: "", 1: ""}, (), {}, (first, second))
    segments = telwick.Checkpoint.from_json(checkpoint.to_json()).split_segments()
    assert [segment.range_histories for segment in segments.values()] == [(first,), (first, second)]
