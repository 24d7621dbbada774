# One silent name server of two stopped new clients, and made restarted nodes unready

- **Found by:** an independent test with two mock name servers. Commands failed after 30 s with "lookup: i/o timeout", and after a restart all three nodes reported `inbound_blocked`.
- **Cause:** the lookup ran inside the dial's timeout of 1.5 or 3 s, and the resolver waits 5 s before it asks the second server. Each retry began at the first server again.
- **Fix:** a lookup runs in the background, and later dials join it. Every dial refreshes its host, and uses the previous addresses if that takes over 100 ms or fails; "no such host" removes them. A dial-back whose first lookup is pending gives no verdict. Each node and each client has its own cache: a new client accepts any cluster, so it must not inherit an outdated address.
- **Cost:** when an address changes while lookups take over 100 ms, dials go to the old address until one lookup has ended. The handshake refuses another node there.
- **Tests:** `TestDialToleratesSlowAndFailingNameServers`, `TestDialBackGivesNoVerdictBeforeTheFirstLookupEnds`.
