import pickle
from datetime import timedelta

import pytest

import telwick
from local_cluster import make_records

RECORDS = {**make_records(b"key", 200), **make_records(b"{tag}", 20)}


def read_values(client: telwick.Client, cut: telwick.Cut | str, prefix: bytes = b"") -> dict[bytes, bytes]:
    return {record.key: record.value for record in client.scan(prefix, cut=cut)}


def test_scan_reads_a_cut_until_it_is_deleted(client: telwick.Client) -> None:
    client.write_batch(RECORDS)
    cut = client.create_cut(ttl_seconds=600)
    client.write_batch({**dict.fromkeys(RECORDS), b"later": b"value"})
    assert read_values(client, cut) == read_values(client, cut.id) == RECORDS
    assert cut in client.list_cuts()
    assert client.renew_cut(cut, ttl_seconds=7200).expires - cut.expires > timedelta(hours=1)

    client.delete_cut(cut)
    client.delete_cut(cut)
    assert cut.id not in [listed.id for listed in client.list_cuts()]
    with pytest.raises(telwick.CutLostError):
        read_values(client, cut)
    with pytest.raises(telwick.CutLostError):
        client.renew_cut(cut)


def test_checkpoints_keep_their_cut(client: telwick.Client) -> None:
    client.write_batch(RECORDS)
    saved = client.start_scan(segment_count=3, cut=client.create_cut()).to_json()
    client.write_batch(dict.fromkeys(RECORDS, b"later"))
    actual = {
        record.key: record.value
        for segment in telwick.Checkpoint.from_json(saved).split_segments().values()
        for page in client.scan_pages(pickle.loads(pickle.dumps(segment)), limit=30)
        for record in page.records
    }
    assert actual == RECORDS


def test_cut_of_a_tag_holds_only_its_keys(client: telwick.Client) -> None:
    client.write_batch(RECORDS)
    cut = client.create_cut("{tag}")
    assert read_values(client, cut, b"{tag}") == make_records(b"{tag}", 20)
    with pytest.raises(telwick.Error, match="outside the range"):
        read_values(client, cut)


def test_invalid_arguments_are_refused(client: telwick.Client) -> None:
    with pytest.raises(ValueError, match="16 hexadecimal digits"):
        client.start_scan(cut="")
    for ttl_seconds in (0, -1, float("nan")):
        with pytest.raises(ValueError, match="ttl_seconds"):
            client.create_cut(ttl_seconds=ttl_seconds)
