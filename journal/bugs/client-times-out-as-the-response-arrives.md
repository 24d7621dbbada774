# The Go client reported "no progress" for a call whose response had just arrived

- **Found by:** a failure of `TestPutsThatWaitForEachOtherOutlastTheTimeoutOnASlowLink` in about 1 of 150 runs. A put on a slow link ended with an unknown outcome.
- **Cause:** a call past its deadline lives on while its attempt is in transit, which is checked every 20 ms. A response leaves the connection's table before it is decoded and delivered, and a check in between found nothing in transit. Before the deadline, the same check started a needless hedge.
- **Fix:** an attempt that has ended counts as in transit until its result is received.
- **Test:** `TestResponseOfASlowLinkIsAwaitedWhileItIsDecoded`.
- **Cost:** none.
