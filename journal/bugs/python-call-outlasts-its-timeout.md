# A Python call outlasted `timeout_seconds`

**Found by** independent tests of the Python client.

**Symptom.** On a slow link, a call with a timeout of 5 s took 21 s, and an upload failed after 10 of its 30 s. With every node paused, a page took 40 s instead of 30.

**Cause.** The timeout applied to each operation on the socket, and a page started a new one after its owner had failed.

**Fix.** A call or a page has one deadline, from which every wait is computed. The same cases end after 5.0 s and 30.0 s, and the upload succeeds.

**Tests.** `test_timeout_ends_a_slow_response`, `test_page_shares_one_timeout_between_its_owner_and_the_endpoints`. **Cost.** None.
