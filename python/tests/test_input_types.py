import array

import numpy
import pytest

import telwick


@pytest.mark.parametrize("mutations", [[{"key": "a", "value": "b"}], ("k1", "v1"), [b"ab"], [{"a", "b"}]])
def test_mutation_that_is_no_pair_is_refused(client: telwick.Client, mutations: list[tuple[str, str]]) -> None:
    for write in (client.write_batch, client.commit):
        with pytest.raises(TypeError, match="expected a Mutation"):
            write(mutations)
    assert list(client.scan()) == []


@pytest.mark.parametrize("number", [numpy.int64(7), numpy.uint8(7), numpy.float32(7), numpy.arange(2), array.array("i", [7])])
def test_buffer_of_numbers_is_refused(client: telwick.Client, number: str) -> None:
    for key, value in ((number, "value"), ("key", number)):
        with pytest.raises(TypeError, match="expected bytes or str"):
            client.put(key, value)
    assert list(client.scan()) == []


@pytest.mark.parametrize("value", [bytearray(b"7"), memoryview(b"7"), numpy.bytes_(b"7"), numpy.str_("7")])
def test_buffer_of_bytes_is_stored(client: telwick.Client, value: bytes) -> None:
    client.put("key", value)
    assert [record.value for record in client.scan()] == [b"7"]
