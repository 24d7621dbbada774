import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import telwick
from fault_proxy import Forward, Response, start_proxy
from local_cluster import Cluster, make_records, run_command, start_cluster


def make_error(status: int, code: str) -> Response:
    return status, json.dumps({"error": {"code": code, "message": "injected", "retryable": True}}).encode()


@pytest.mark.parametrize("key", [b"a", b".", b"..", b"/a/../b//", b"%2E ?#+", bytes(range(256)), b"\xff" * 4096], ids=len)
def test_keys_and_values_are_exact_bytes(client: telwick.Client, key: bytes) -> None:
    assert client.get(key) is None
    for value in (b"", bytes(range(256)) * 4096):
        expected = telwick.Record(key, value, client.put(key, value))
        assert client.get(key) == expected
        assert list(client.scan()) == [expected]
    client.delete(key)
    assert client.get(key) is None


def test_failed_conditions_change_nothing(client: telwick.Client) -> None:
    first = client.put("é", "1", if_absent=True)
    second = client.put("é", "2", if_version=first)
    with pytest.raises(telwick.ConditionFailedError):
        client.put("é", "3", if_absent=True)
    with pytest.raises(telwick.ConditionFailedError):
        client.put("é", "3", if_version=first)
    with pytest.raises(telwick.ConditionFailedError):
        client.delete("é", if_version=first)
    with pytest.raises(telwick.Error):
        client.delete("é", if_version=0)
    assert client.get("é") == ("é".encode(), b"2", second)
    client.delete("é", if_version=second)
    assert client.get("é") is None


def test_threads_share_a_client(client: telwick.Client) -> None:
    records = make_records(b"key", 200)
    with ThreadPoolExecutor(8) as executor:
        versions = list(executor.map(client.put, records, records.values()))
        assert list(executor.map(client.get, records)) == list(map(telwick.Record, records, records.values(), versions))


def test_last_mutation_of_a_batch_wins(client: telwick.Client) -> None:
    client.write_batch([("a", "1"), ("b", "2"), ("a", None), ("b", "")])
    assert [record[:2] for record in client.scan()] == [(b"b", b"")]


def test_invalid_writes_are_refused(client: telwick.Client) -> None:
    with pytest.raises(telwick.Error) as raised:
        client.write_batch(make_records(b"key", 10_001))
    assert raised.value.code == "too_large"
    for size in ((1 << 20) + 1, 40 << 20):
        with pytest.raises(telwick.Error) as raised:
            client.put("a", bytes(size))
        assert raised.value.code == "too_large"
    with pytest.raises(TypeError):
        client.put("a", None)  # type: ignore[arg-type]
    assert list(client.scan()) == []


@pytest.mark.parametrize("endpoints", ["", [], "127.0.0.1", "https://127.0.0.1:1", "127.0.0.1:1/path"])
def test_invalid_endpoints_are_refused(endpoints: str | list[str]) -> None:
    with pytest.raises(ValueError, match="endpoint"):
        telwick.Client(endpoints)


@pytest.mark.parametrize(
    "response", [None, make_error(503, "outcome_unknown"), make_error(503, "unavailable"), (504, b"timeout")]
)
@pytest.mark.parametrize(
    "write",
    [
        lambda client: client.put("a", "1"),
        lambda client: client.delete("a"),
        lambda client: client.write_batch({"a": "1"}),
        lambda client: client.delete_prefix("{u}/"),
        lambda client: client.add_holds([telwick.Hold("case", prefix="{u}/")]),
        lambda client: client.remove_holds("case"),
    ],
)
def test_write_with_an_unknown_outcome_is_not_repeated(
    cluster: Cluster, client: telwick.Client, response: Response | None, write: Callable[[telwick.Client], object]
) -> None:
    statuses = []

    def replace_response(forward: Forward) -> Response | None:
        statuses.append(forward()[0])
        return response

    with start_proxy(cluster.endpoints[0], replace_response) as address, pytest.raises(telwick.OutcomeUnknownError):
        write(telwick.Client(address))
    assert statuses == [200]


def test_overloaded_write_is_repeated(cluster: Cluster, client: telwick.Client) -> None:
    refusals = [make_error(429, "overloaded")] * 2
    with start_proxy(cluster.endpoints[0], lambda forward: refusals.pop() if refusals else forward()) as address:
        version = telwick.Client(address).put("a", "1")
    assert client.get("a") == (b"a", b"1", version)


def test_overloaded_write_is_not_repeated_in_the_second_half_of_the_timeout(cluster: Cluster) -> None:
    attempts = []

    def refuse(forward: Forward) -> Response:
        attempts.append(forward)
        return make_error(429, "overloaded")

    with start_proxy(cluster.endpoints[0], refuse) as address, pytest.raises(telwick.UnavailableError):
        telwick.Client(address, timeout_seconds=2).put("a", "1")
    assert 1 <= len(attempts) <= 4


def test_retries_end_at_the_timeout(cluster: Cluster) -> None:
    with start_proxy(cluster.endpoints[0], lambda _: None) as address, pytest.raises(telwick.UnavailableError):
        telwick.Client(address, timeout_seconds=0.2).get("a")


def test_status_404_of_another_server_is_not_an_absent_key(cluster: Cluster) -> None:
    with start_proxy(cluster.endpoints[0], lambda _: (404, b"Not Found")) as address, pytest.raises(telwick.Error, match="404"):
        telwick.Client(address).get("a")


def test_tls_authenticates_both_sides(binary: Path, tmp_path: Path) -> None:
    certs, reader_certs, other_certs = (tmp_path / name for name in ("certs", "reader", "other"))
    for directory in (certs, other_certs):
        run_command(binary, "certs", "create", "--certs-dir", directory)
    run_command(binary, "certs", "issue", "--certs-dir", certs, "--role=read", "--name=reader", "--output", reader_certs)
    with start_cluster(binary, tmp_path, f"--certs-dir={certs}") as cluster:
        records = make_records(b"key", 100)
        telwick.Client(cluster.endpoints, tls=telwick.load_tls(certs)).write_batch(records)
        reader = telwick.Client(cluster.endpoints, tls=telwick.load_tls(reader_certs))
        assert {record.key: record.value for record in reader.scan()} == records
        with pytest.raises(telwick.Error) as raised:
            reader.put("a", "1")
        assert raised.value.code == "permission_denied"
        with pytest.raises(telwick.Error, match="CERTIFICATE_VERIFY_FAILED") as raised:
            telwick.Client(cluster.endpoints, tls=telwick.load_tls(other_certs)).put("a", "1")
        assert raised.type is telwick.Error
