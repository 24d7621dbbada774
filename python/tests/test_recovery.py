import base64
import json
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass, replace
from itertools import count
from pathlib import Path

import pytest

import telwick
from fault_proxy import Forward, Response, start_proxy
from local_cluster import TIMEOUT_SECONDS, Cluster, make_records, run_command, start_cluster
from telwick._http import Request, Sender
from telwick._position import compute_interval, locate_key
from telwick._range_history import RangeHistory
from telwick._socket import TimeLimit


def test_resumed_scan_fails_after_a_recovery_and_a_new_scan_succeeds(binary: Path, tmp_path: Path) -> None:
    with start_cluster(binary, tmp_path, node_count=5) as cluster, telwick.Client(cluster.endpoints) as client:
        client.write_batch(make_records(b"key", 300))
        checkpoint = client.start_scan(segment_count=2)
        checkpoint.acknowledge_page(next(client.scan_pages(checkpoint, worker_count=1, limit=10)))

        flag = f"--endpoints={','.join(cluster.peer_addresses)}"
        run_command(binary, "cluster", "set", "balancer", "off", flag)
        nodes = json.loads(run_command(binary, "cluster", "status", "--json", flag))["nodes"]
        partitions = json.loads(run_command(binary, "partition", "list", "--json", flag))
        lost_ids = partitions[0]["replicas"][:2]
        last = partitions[-1]  # It loses its quorum too, so that each segment has a recovery.
        kept_ids = [node_id for node_id in last["replicas"] if node_id not in lost_ids]
        for source_id, target_id in zip(kept_ids, set(lost_ids) - set(last["replicas"]), strict=False):
            run_command(binary, "partition", "move", str(last["id"]), f"--from={source_id}", f"--to={target_id}", flag)
        run_command(binary, "cluster", "check", flag)  # Every replica has applied the batch.
        for node in nodes:
            if node["id"] in lost_ids:
                process = cluster.processes[cluster.peer_addresses.index(node["address"])]
                process.kill()
                process.wait()
        run_command(binary, "cluster", "recover", "--yes", flag)

        segments = telwick.Checkpoint.from_json(checkpoint.to_json()).split_segments()
        for index in (0, 1):  # Only the first has a token.
            with pytest.raises(telwick.RecoveredError, match=r"interval \[t1\..*cluster recover"):
                next(client.scan_pages(segments[index]))

        restarted = telwick.Checkpoint.from_json(client.start_scan().to_json())
        assert restarted.recoveries
        assert sum(len(page.records) for page in client.scan_pages(restarted, limit=10)) == 300


@dataclass
class RestorableCluster:
    client: telwick.Client
    restart_nodes: Callable[[], None]
    restore_disks: Callable[[], None]


@pytest.fixture
def restorable(binary: Path, tmp_path: Path) -> Iterator[RestorableCluster]:
    """Yield a cluster with 300 records, and a snapshot of them."""
    disks, snapshot = tmp_path / "disks", tmp_path / "snapshot"
    disks.mkdir()
    with start_cluster(binary, disks) as cluster, ExitStack() as stack:

        def restart_nodes(change_disks: Callable[[], object]) -> None:
            for process in cluster.processes:
                process.kill()
                process.wait()
            change_disks()
            for index, process in enumerate(cluster.processes):
                cluster.processes[index] = stack.enter_context(subprocess.Popen(process.args, stdin=subprocess.PIPE))
                stack.callback(cluster.processes[index].kill)
            assert list(client.scan())  # Every partition has a leader again.

        def restore_disks() -> None:
            shutil.rmtree(disks)
            snapshot.rename(disks)

        client = telwick.Client(cluster.endpoints, timeout_seconds=TIMEOUT_SECONDS)
        client.write_batch(make_records(b"kept", 300))
        restart_nodes(lambda: shutil.copytree(disks, snapshot))
        yield RestorableCluster(client, lambda: restart_nodes(lambda: None), lambda: restart_nodes(restore_disks))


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


@pytest.mark.parametrize("is_resumed", [False, True])
def test_scan_reports_a_restore_of_partitions_that_answered_late(
    restorable: RestorableCluster, monkeypatch: pytest.MonkeyPatch, is_resumed: bool
) -> None:
    client, send, second_half = restorable.client, Sender.send, compute_interval(b"", 1, 2)
    client.write_batch({key: b"" for key in make_records(b"lost", 300) if second_half.start <= locate_key(key)})
    list_numbers = count(1)

    def answer_without_partitions(sender: Sender, address: str, request: Request, cluster_id: str, limit: TimeLimit) -> object:
        response = send(sender, address, request, cluster_id, limit)
        if request.target.startswith("/v1/histories?") and next(list_numbers) <= 3:  # The start, and the first round.
            return replace(response, body=b'{"histories": [], "is_partial": true}')
        return response

    monkeypatch.setattr(Sender, "send", answer_without_partitions)
    checkpoint = client.start_scan(segment_count=2)
    pages = client.scan_pages(checkpoint, worker_count=1, limit=1)
    for page in pages:
        assert page.segment_index == 0
        checkpoint.acknowledge_page(page)
        if len(checkpoint.late_histories) == 2:
            break
        time.sleep(0.5)
    restorable.restore_disks()
    if is_resumed:
        pages = client.scan_pages(telwick.Checkpoint.from_json(checkpoint.to_json()).split_segments()[1])
    with pytest.raises(telwick.RecoveredError, match="restore of every disk"):
        list(pages)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: the previous release has no histories")
def test_scan_without_an_upgraded_endpoint_reports_a_restore(
    restorable: RestorableCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, send = restorable.client, Sender.send
    client.write_batch(make_records(b"lost", 300))

    def answer_as_previous_release(sender: Sender, address: str, request: Request, cluster_id: str, limit: TimeLimit) -> object:
        if request.target.startswith("/v1/histories"):
            raise telwick.Error("no such path", "not_found")
        headers = {name: value for name, value in request.headers.items() if name != "Telwick-History"}
        return send(sender, address, replace(request, headers=headers), cluster_id, limit)

    monkeypatch.setattr(Sender, "send", answer_as_previous_release)
    checkpoint = client.start_scan(segment_count=2)
    restorable.restore_disks()
    with pytest.raises(telwick.RecoveredError, match="restore of every disk"):
        assert sum(len(page.records) for page in client.scan_pages(checkpoint)) == 300


def test_start_of_a_scan_ignores_the_recoveries_of_a_late_first_page(cluster: Cluster) -> None:
    def delay_and_add_recovery(forward: Forward) -> Response:
        time.sleep(2)
        recovery = {"start": "t1.AAAAAAAAAAAAu-Voow", "end": "t1.AaAW0FI", "epoch": "7"}
        return 200, json.dumps(json.loads(forward()[1]) | {"recoveries": [recovery]}).encode()

    with start_proxy(cluster.endpoints[0], delay_and_add_recovery) as address:
        assert not telwick.Client(address).start_scan().recoveries


def test_segment_verifies_every_history_if_its_own_is_incomplete() -> None:
    middle = "t1." + base64.urlsafe_b64encode(b"\x00\x80" + bytes(11)).decode().rstrip("=")
    first, second = (
        RangeHistory("t1.AAAAAAAAAAAAu-Voow", middle, True, "first"),
        RangeHistory(middle, "t1.AaAW0FI", False, "second"),
    )
    checkpoint = telwick.Checkpoint("cluster", b"", 2, {0: "", 1: ""}, (), {}, (first, second))
    segments = telwick.Checkpoint.from_json(checkpoint.to_json()).split_segments()
    assert [segment.range_histories for segment in segments.values()] == [(first,), (first, second)]
