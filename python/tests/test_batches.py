import pickle

import pytest

import telwick
from telwick import Mutation


def test_commit_applies_all_mutations_or_none(client: telwick.Client) -> None:
    owner_version, old_version = client.put("{u}/owner", "active"), client.put("{u}/album/a", "photo")

    def move_photo(expected_version: int) -> telwick.BatchResult:
        return client.commit(
            [
                Mutation("{u}/album/b", "photo", if_absent=True),
                Mutation("{u}/owner", check_only=True, if_version=expected_version),
                ("{u}/album/a", None),
                Mutation("{u}/moves", add=-(2**63)),
            ]
        )

    for stale_version in (0, owner_version + 1):
        with pytest.raises(telwick.ConditionFailedError) as raised:
            move_photo(stale_version)
        error = pickle.loads(pickle.dumps(raised.value))  # As between the processes of a pool.
        assert (error.failed_indexes, error.failure_reasons) == ([1], ["condition_failed"])
    assert list(client.scan("{u}")) == [(b"{u}/album/a", b"photo", old_version), (b"{u}/owner", b"active", owner_version)]

    result = move_photo(owner_version)
    assert (result.values, result.failed_indexes, result.versions[1]) == ([None, None, None, -(2**63)], [], None)
    assert list(client.scan("{u}")) == [
        (b"{u}/album/b", b"photo", result.versions[0]),
        (b"{u}/moves", b"-9223372036854775808", result.versions[3]),
        (b"{u}/owner", b"active", owner_version),
    ]


def test_write_batch_lists_its_failures_and_applies_the_rest(client: telwick.Client) -> None:
    first = client.write_batch({"edited": "old", "kept": "old", "text": "old", "max": str(2**63 - 1)})
    client.put("edited", "edit")
    result = client.write_batch(
        [
            Mutation("edited", delete=True, if_version=first.versions[0]),
            Mutation("kept", "", if_version=first.versions[1]),
            Mutation("text", add=1),
            Mutation("max", add=1),
            Mutation("counter", add=0),
        ]
    )
    assert (result.failed_indexes, result.failure_reasons) == ([0, 2, 3], ["condition_failed", "not_integer", "overflow"])
    assert result.values == [None, None, None, None, 0]
    assert [version is not None for version in result.versions] == [False, True, False, False, True]
    values = {record.key: record.value for record in client.scan()}
    assert values == {b"edited": b"edit", b"kept": b"", b"text": b"old", b"max": b"9223372036854775807", b"counter": b"0"}


@pytest.mark.parametrize(
    "invalid",
    [
        Mutation("{u}/b"),
        Mutation("{v}/b", "1"),
        Mutation("{u}/a", "1"),
        Mutation("{u}/b", add=2**63),
        Mutation("{u}/b", "1", add=1),
    ],
)
def test_invalid_commit_has_no_effect(client: telwick.Client, invalid: Mutation) -> None:
    with pytest.raises(telwick.Error) as raised:
        client.commit([Mutation("{u}/a", "1"), invalid])
    assert raised.value.code == "invalid_argument"
    assert list(client.scan()) == []


def test_write_batch_refuses_a_repeated_key_with_if_absent(client: telwick.Client) -> None:
    client.put("key", "old")
    with pytest.raises(telwick.Error, match="mutations 0 and 1 have the same key") as raised:
        client.write_batch([Mutation("key", "first"), Mutation("key", "second", if_absent=True)])
    assert raised.value.code == "invalid_argument"
    assert [record.value for record in client.scan()] == [b"old"]
