import json
import re
from pathlib import Path

import pytest

import telwick
from local_cluster import REPOSITORY, Cluster, make_records, run_command
from telwick._batch import Mutations


def test_get_many_keeps_the_order_and_marks_absent_keys(client: telwick.Client) -> None:
    records = {**make_records(b"key", 300), **make_records(b"{tag}", 300), b"\xff\x00empty": b""}
    client.write_batch(records)
    keys = [b"absent", *records, b"{tag}absent", b"\xff\x00empty"]
    actual = client.get_many(iter(keys))
    assert [record and record.value for record in actual] == [records.get(key) for key in keys]
    assert actual[1] == client.get(keys[1])
    assert client.get_many([]) == []
    with pytest.raises(telwick.Error, match="the limit is 1000"):
        client.get_many(["key"] * 1001)
    with pytest.raises(TypeError):
        client.get_many("key")


def test_scan_starts_at_a_key(client: telwick.Client) -> None:
    client.write_batch({**make_records(b"key", 200), **make_records(b"{tag}", 50)})
    for prefix in (b"key", b"{tag}"):
        keys = [record.key for record in client.list_records(prefix, 1000).records]
        assert sorted(record.key for record in client.scan(prefix, start_key=keys[30])) == sorted(keys[30:])
    assert list(client.scan("{tag}key", start_key="{tag}z")) == []
    with pytest.raises(telwick.Error, match="lacks the tag"):
        list(client.scan("{tag}", start_key="7"))


@pytest.mark.parametrize("prefix", [b"{tag}/", b"key/"])
def test_listings_continue_from_their_tokens(client: telwick.Client, prefix: bytes) -> None:
    client.write_batch(make_records(prefix, 50))
    everything = client.list_records(prefix, 100)
    assert (len(everything.records), everything.next_token) == (50, None)
    first = client.list_records(prefix, 20, start_key=everything.records[5].key)
    second = client.list_records(prefix, 20, token=first.next_token)
    last = client.list_records(prefix, 20, token=second.next_token)
    assert [first.records, second.records, last] == [
        everything.records[5:25],
        everything.records[25:45],
        (everything.records[45:], None),
    ]


def test_delete_prefix_deletes_every_page(client: telwick.Client) -> None:
    client.write_batch(make_records(b"{u7}/a", 10_000))
    client.write_batch({**make_records(b"{u7}/\xff +", 5), b"{u7}": b"", b"{u70}/a": b""})
    with pytest.raises(telwick.Error, match="whole tag") as refusal:
        client.delete_prefix("{u7")
    assert refusal.type is telwick.Error
    assert client.delete_prefix("{u7}/") == 10_005
    assert {record.key for record in client.scan()} == {b"{u7}", b"{u70}/a"}


def test_delete_prefix_skips_held_keys(client: telwick.Client, cluster: Cluster, binary: Path) -> None:
    client.write_batch({"{u7}/a": "", "{u7}/held": "", "{u7}/z": ""})
    run_command(binary, "hold", "add", "--case", "17", "--key", "{u7}/held", "--endpoints", cluster.peer_addresses[0])
    try:
        with pytest.raises(telwick.Error, match=r"1 keys .* remain, and 2 were deleted") as refusal:
            client.delete_prefix("{u7}/")
        assert refusal.value.code == "held"
        assert [record.key for record in client.scan("{u7}/")] == [b"{u7}/held"]
    finally:
        run_command(binary, "hold", "remove", "--case", "17", "--endpoints", cluster.peer_addresses[0])


def test_backfill_guide_keeps_concurrent_edits(client: telwick.Client, cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    program = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/backfill.md").read_text(), re.DOTALL)[0]
    write_batch, changes = telwick.Client.write_batch, {b"{u0}/photo/1": None, b"{u1}/photo/1": '{"title": "edited"}'}

    def write_after_changes(self: telwick.Client, mutations: Mutations) -> telwick.BatchResult:

        keys = {mutation.key for mutation in mutations if isinstance(mutation, telwick.Mutation)}
        write_batch(client, [(key, changes.pop(key)) for key in list(changes) if key in keys])
        return write_batch(self, mutations)

    monkeypatch.setattr(telwick.Client, "write_batch", write_after_changes)
    exec(program.replace('"127.0.0.1:7500"', repr(cluster.endpoints)), {})
    assert {record.key: json.loads(record.value) for record in client.scan()} == {
        b"{u1}/photo/1": {"title": "edited", "schema": 2},
        b"{u2}/photo/1": {"title": "harbour", "schema": 2},
    }


def test_backfill_guide_finishes_beside_a_hold(binary: Path, client: telwick.Client, cluster: Cluster) -> None:
    program = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/backfill.md").read_text(), re.DOTALL)[0]
    client.write_batch({f"{{held{user}}}/photo/1": "{}" for user in range(3000)})
    held_key = next(record.key for record in client.scan())
    run_command(binary, "hold", "add", "--case", "17", "--key", held_key.decode(), "--endpoints", cluster.peer_addresses[0])
    try:
        exec(program.replace('"127.0.0.1:7500"', repr(cluster.endpoints)), {})
        assert [record.key for record in client.scan() if "schema" not in json.loads(record.value)] == [held_key]
    finally:
        run_command(binary, "hold", "remove", "--case", "17", "--endpoints", cluster.peer_addresses[0])
