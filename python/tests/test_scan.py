import base64
import json
import re
import sys
from collections.abc import Callable, Iterable
from dataclasses import replace
from itertools import islice
from pathlib import Path
from urllib.request import urlopen

import pytest

import telwick
from fault_proxy import DISCOVERY_TARGET, Forward, Response, start_proxy
from local_cluster import REPOSITORY, Cluster, make_records, run_command, start_cluster
from telwick._http import Request, Sender
from telwick._page import EMPTY_HISTORY, HISTORY_HEADER
from telwick._socket import TimeLimit

RECORDS = {
    key: value
    for prefix in (b"key", b"{tag}", b"{tag}\xff", b"{}", b"{unclosed", b"a +&")
    for key, value in make_records(prefix, 300).items()
}


def assert_each_record_once(records: Iterable[telwick.Record], prefix: bytes = b"") -> None:
    assert sorted(record[:2] for record in records) == sorted(item for item in RECORDS.items() if item[0].startswith(prefix))


@pytest.mark.parametrize("prefix", [b"", b"key1", b"{tag}", b"{tag}\xff", b"{ta", b"{}", b"a +&", b"{absent}"])
def test_scan_returns_each_key_of_a_prefix(client: telwick.Client, prefix: bytes) -> None:
    client.write_batch(RECORDS)
    assert_each_record_once(client.scan(prefix), prefix)
    pages = client.scan_pages(client.start_scan(prefix, segment_count=7), worker_count=3, limit=50)
    assert_each_record_once((record for page in pages for record in page.records), prefix)


def test_contains_selects_values_and_outlasts_a_checkpoint(client: telwick.Client) -> None:
    text = b"a +&\xff"
    expected = {b"match%d" % index: b"before" + text + b"after" * index for index in range(40)}
    client.write_batch(RECORDS | expected)
    assert {record.key: record.value for record in client.scan(contains=text)} == expected
    checkpoint = telwick.Checkpoint.from_json(client.start_scan(contains=text).to_json())
    assert sorted(record.key for page in client.scan_pages(checkpoint, limit=3) for record in page.records) == sorted(expected)


def count_listings(cluster: Cluster) -> int:
    texts = (urlopen(f"http://{endpoint.removeprefix('http://')}/metrics").read().decode() for endpoint in cluster.endpoints)
    return sum(int(count) for text in texts for count in re.findall(r"^telwick_listings_total (\d+)$", text, re.MULTILINE))


def test_scan_of_a_small_tag_is_a_listing(cluster: Cluster, client: telwick.Client) -> None:
    client.write_batch(make_records(b"{user}", 50))
    previous_count = count_listings(cluster)
    for _ in range(5):  # A node counts a page only after its last byte.
        assert len(list(client.scan(b"{user}"))) == 50
    assert count_listings(cluster) > previous_count


def test_scan_resumes_after_the_last_acknowledged_page(cluster: Cluster, client: telwick.Client) -> None:
    client.write_batch(RECORDS)
    saved = client.start_scan(segment_count=5).to_json()
    records = []
    for run_index in range(len(RECORDS)):
        checkpoint = telwick.Checkpoint.from_json(saved)
        if checkpoint.is_done:
            break
        with telwick.Client(cluster.endpoints[run_index % 3]) as resumed:
            pages = resumed.scan_pages(checkpoint, limit=60)
            for page in islice(pages, 3):
                records += page.records
                checkpoint.acknowledge_page(page)
            next(pages, None)  # Delivered, but not processed.
            saved = checkpoint.to_json()
    assert_each_record_once(records)


def test_scan_and_writes_continue_after_a_node_is_killed(binary: Path, tmp_path: Path) -> None:
    with start_cluster(binary, tmp_path) as cluster, telwick.Client(cluster.endpoints) as client:
        client.write_batch(RECORDS)
        records, killed_endpoint = [], ""
        for page in client.scan_pages(client.start_scan(), limit=10):
            records += page.records
            if len(records) > 200 and page.next_address and not killed_endpoint:
                killed_endpoint = page.next_address
                cluster.processes[cluster.endpoints.index(killed_endpoint)].kill()
        assert killed_endpoint
        assert_each_record_once(records)
        for index in range(20):  # Each client starts at a random endpoint.
            telwick.Client(cluster.endpoints).put(f"new{index}", "", if_absent=True)
        assert len(list(client.scan("new"))) == 20


def test_scan_follows_owners(cluster: Cluster, client: telwick.Client) -> None:
    client.write_batch(RECORDS)
    responses = []

    def record_response(forward: Forward) -> Response:
        responses.append(forward())
        return responses[-1]

    with start_proxy(cluster.endpoints[0], record_response) as address:
        pages = list(telwick.Client(address).scan_pages(client.start_scan(segment_count=1), limit=50))
    assert len(responses) < len(pages) / 2


@pytest.mark.parametrize(
    ("expected", "make_changes"),
    [
        ("started in cluster", lambda page, previous: {"cluster_id": "other"}),
        ("does not advance", lambda page, previous: {"records": [], "next_token": previous["next_token"]}),
        ("contradicts next_token", lambda page, previous: {"done": True}),
        ("out of order", lambda page, previous: {"records": page["records"][::-1]}),
        ("out of order", lambda page, previous: {"records": page["records"][:1] * 2}),
        ("outside the interval", lambda page, previous: {"records": previous["records"]}),
        ("format version", lambda page, previous: {"next_token": "t9.AAAA"}),
        ("value", lambda page, previous: {"records": [{"key": page["records"][0]["key"], "version": "1"}]}),
    ],
)
def test_invalid_page_is_refused(
    cluster: Cluster, client: telwick.Client, expected: str, make_changes: Callable[[object, object], dict[str, object]]
) -> None:
    client.write_batch(RECORDS)
    replies = []

    def alter_later_pages(forward: Forward) -> Response:
        reply = json.loads(forward()[1])
        replies.append(reply)
        return 200, json.dumps(reply | make_changes(reply, replies[0]) if len(replies) > 1 else reply).encode()

    with start_proxy(cluster.endpoints[0], alter_later_pages) as address:
        pages = telwick.Client(address, follow_owners=False).scan_pages(client.start_scan(segment_count=1), limit=5)
        assert next(pages).records
        with pytest.raises(telwick.InvalidPageError, match=expected):
            next(pages)


def test_checkpoint_refuses_gaps_damage_and_other_clusters(client: telwick.Client) -> None:
    checkpoint = client.start_scan(segment_count=2)
    _, second = islice(client.scan_pages(checkpoint, worker_count=1), 2)
    with pytest.raises(ValueError, match="first unacknowledged page"):
        checkpoint.acknowledge_page(second)
    for damaged in ("", "{}", "[]", checkpoint.to_json().replace('"0": "", ', "")):
        with pytest.raises(ValueError, match="invalid checkpoint"):
            telwick.Checkpoint.from_json(damaged)
    with pytest.raises(telwick.WrongClusterError):
        next(client.scan_pages(replace(checkpoint, cluster_id="other")))


def test_dask_example_writes_one_file_for_each_segment(cluster: Cluster, client: telwick.Client, tmp_path: Path) -> None:
    client.write_batch(RECORDS)
    example, output_directory = REPOSITORY / "examples/python/dask_export.py", tmp_path / "parts"
    output = run_command(sys.executable, example, ",".join(cluster.endpoints), output_directory, "--segments=3")
    assert output == f"exported {len(RECORDS)} records\n"
    assert len(list(output_directory.iterdir())) == 3
    rows = [json.loads(line) for path in output_directory.iterdir() for line in path.read_text().splitlines()]
    assert_each_record_once(
        telwick.Record(base64.b64decode(row["key_base64"]), base64.b64decode(row["value_base64"]), 0) for row in rows
    )


def test_documented_code_runs(cluster: Cluster, client: telwick.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    blocks = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/python-client.md").read_text(), re.DOTALL)
    program, replacement_count = re.subn(r'"127\.0\.0\.1:.*?"', repr(cluster.endpoints), "".join(blocks))
    assert replacement_count == 1
    monkeypatch.chdir(tmp_path)
    assert run_command(sys.executable, "-c", program) == "b'{u42}/photo/1' b'sunrise'\nb'{u42}/photo/1'\n"


def test_scan_reads_other_segments_while_the_first_are_unavailable(
    client: telwick.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.write_batch(RECORDS)
    send, unread_indexes = Sender.send, {4, 5, 6, 7}

    def fail_first_half(sender: Sender, address: str, request: Request, cluster_id: str, limit: TimeLimit) -> object:
        needs_partition = request.target != DISCOVERY_TARGET and not request.target.startswith("/v1/histories?")
        if unread_indexes and needs_partition and not re.search("segment=[4-7]", request.target):
            raise telwick.UnavailableError("the partition has no quorum")
        return send(sender, address, request, cluster_id, limit)

    monkeypatch.setattr(Sender, "send", fail_first_half)
    records = []
    for page in client.scan_pages(client.start_scan(segment_count=8), worker_count=4):
        records += page.records
        if page.is_segment_end:
            unread_indexes.discard(page.segment_index)
    assert_each_record_once(records)


def test_first_page_of_a_segment_needs_no_verdict_of_the_first_partition(
    client: telwick.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.write_batch(RECORDS)
    segment, send = client.start_scan(segment_count=4).split_segments()[3], Sender.send
    histories: list[str | None] = []

    def record_history(sender: Sender, address: str, request: Request, cluster_id: str, limit: TimeLimit) -> object:
        histories.append(request.headers.get(HISTORY_HEADER))
        return send(sender, address, request, cluster_id, limit)

    monkeypatch.setattr(Sender, "send", record_history)
    assert list(client.scan_pages(segment))
    assert histories[0] == EMPTY_HISTORY


def test_page_shares_one_timeout_between_its_owner_and_the_endpoints(
    client: telwick.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.write_batch(make_records(b"{tag}", 3))
    checkpoint, send = client.start_scan("{tag}"), Sender.send
    deadlines: list[float] = []

    def fail_on_owner(sender: Sender, address: str, request: Request, cluster_id: str, limit: TimeLimit) -> object:
        if "token=t1" in request.target:
            deadlines.append(limit.deadline)
            if len(deadlines) == 1:
                raise telwick.UnavailableError("the owner is silent")
        return send(sender, address, request, cluster_id, limit)

    monkeypatch.setattr(Sender, "send", fail_on_owner)
    assert sum(len(page.records) for page in client.scan_pages(checkpoint, limit=2)) == 3
    assert deadlines[0] == deadlines[1]


@pytest.mark.parametrize(
    "statement",
    [
        "atexit.register(print_count)",
        "threading.Thread(target=lambda: (threading.main_thread().join(), print_count())).start()",
    ],
)
def test_scan_runs_after_the_main_thread_has_ended(cluster: Cluster, client: telwick.Client, statement: str) -> None:
    client.write_batch(RECORDS)
    definition = "def print_count(): print(len(list(telwick.Client(sys.argv[1]).scan())))"
    program = f"import atexit, sys, threading, telwick\n{definition}\n{statement}"
    assert run_command(sys.executable, "-c", program, cluster.endpoints[0]) == f"{len(RECORDS)}\n"


def test_scan_runs_if_no_thread_can_start(client: telwick.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse_thread(thread: object) -> None:
        raise RuntimeError("can't create new thread at interpreter shutdown")

    client.write_batch(RECORDS)
    monkeypatch.setattr("threading.Thread.start", refuse_thread)
    assert_each_record_once(client.scan())
