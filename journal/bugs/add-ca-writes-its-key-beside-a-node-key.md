# `certs add-ca` wrote a trusted CA key into a directory for distribution

- **Found by:** an independent reading of the operator's tools.
- **Cause:** the command needed only `ca.crt`. On the output of `certs issue`, as when `TELWICK_CERTS_DIR` names it, it added `ca.key` to files that are copied to every node or to a client.
- **Fix:** it refuses a directory with a node or client key and no `ca.key`. One with only `ca.crt` still works, which is the way to rotate after the CA's key is lost.
- **Test:** `TestAddAuthorityRefusesADirectoryForDistribution`.
- **Cost:** none.
