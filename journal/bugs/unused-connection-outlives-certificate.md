# An unused HTTPS connection outlived its certificate

- **Found by:** an independent test of the security guide. The first put of a connection succeeded 5.5 s after the expiry.
- **Cause:** the monitor learned of a connection only with its first request.
- **Fix:** it is added at the end of the handshake. Closing it at the first request would be too late, because net/http still serves a request that it has read.
- **Test:** `TestUnusedHTTPSConnectionEndsWithItsCertificate`.
- **Cost:** one goroutine during each handshake.
