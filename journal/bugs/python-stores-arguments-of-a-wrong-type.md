# Python stored arguments of a wrong type

**Found by** an independent test, and a review. `write_batch` of 1,000 rows `{"key": …, "value": …}` stored one record, `key` = `value`. `put("count", numpy.int64(7))` stored 8 raw bytes.

**Cause.** Any iterable of two elements unpacked into a pair, and any buffer counted as bytes.

**Fix.** A pair is a tuple or a list, and a buffer has one dimension of single bytes. Anything else raises `TypeError` before a request.

**Tests.** `test_mutation_that_is_no_pair_is_refused`, `test_buffer_of_numbers_is_refused`.

**Cost.** A caller that means the bytes of an array calls `tobytes()`.
