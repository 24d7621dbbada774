import pytest

import telwick
from telwick import Hold, Mutation


def test_hold_refuses_every_write_until_it_is_removed(client: telwick.Client) -> None:
    client.write_batch({"{u}/photo/1": "harbour", "{u}/note": "text"})
    client.add_holds([Hold("2031-17", prefix="{u}/photo/")])
    assert list(client.list_holds()) == [Hold("2031-17", prefix=b"{u}/photo/")]
    with pytest.raises(telwick.HeldError):
        client.put("{u}/photo/1", "edited")
    mutations = [Mutation("{u}/note", "changed"), Mutation("{u}/photo/1", delete=True)]
    with pytest.raises(telwick.HeldError) as refusal:
        client.commit(mutations)
    assert (refusal.value.failed_indexes, client.get("{u}/note").value) == ([1], b"text")  # type: ignore[union-attr]
    with pytest.raises(telwick.HeldError) as refusal:
        client.write_batch(mutations)
    assert (refusal.value.failure_reasons, client.get("{u}/note").value) == (["held"], b"changed")  # type: ignore[union-attr]
    with pytest.raises(telwick.HeldError):
        client.delete_prefix("{u}")
    assert [record.value for record in client.scan("{u}")] == [b"harbour"]
    assert client.remove_holds("2031-17") == 1
    client.delete("{u}/photo/1")


def test_many_holds_take_several_requests(client: telwick.Client) -> None:
    holds = {Hold("many", key=b"\xff%d" % index) for index in range(12_000)} | {
        Hold("many", key=b"%04000d" % i) for i in range(2000)
    }
    client.add_holds(holds)
    assert set(client.list_holds("many")) == holds
    assert client.remove_holds("many") == len(holds)


@pytest.mark.parametrize("invalid", [Hold("", key="k"), Hold("c"), Hold("c", key="k", prefix="{u}"), Hold("c", prefix="photo/")])
def test_invalid_hold_adds_none(client: telwick.Client, invalid: Hold) -> None:
    with pytest.raises(ValueError, match="expected a case"):
        client.add_holds([Hold("c", key="valid"), invalid])
    assert not list(client.list_holds())
