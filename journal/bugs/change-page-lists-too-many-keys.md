# A change page listed more than 256 KiB of keys

**Found by** an independent test of change scans.

**Symptom.** With keys of 4,095 bytes, a page listed 266,175 bytes.

**Cause and fix.** The limit was compared with the size before the key was added, and is now compared with the size after it.

**Test.** `TestListedKeysStayWithinTheirLimit`. **Cost.** None.
