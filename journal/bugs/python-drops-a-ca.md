# The Python client dropped a CA of `ca.crt`

**Found by** an independent test of the runbooks.

**Symptom.** `load_tls` skipped a CA that was appended in UTF-16 or DER, indented, or with CR line ends, so the client refused the nodes in step 2 of a CA rotation. It refused a bundle in UTF-16, which the nodes read.

**Cause.** OpenSSL takes whatever it does not recognize as a comment. The [fix for Go](ca-bundle-loses-a-certificate.md) had left Python out.

**Fix.** The client extracts the certificates from the file's ASCII characters, and refuses the bundles that Go refuses.

**Tests.** `test_every_authority_of_a_bundle_is_trusted`, `test_bundle_with_an_unreadable_authority_is_refused`.

**Cost.** A `TRUSTED CERTIFICATE` is now refused, as by the nodes; `openssl x509` converts it.

**Limit.** `client.crt` and `client.key` in UTF-16 are still refused with an error. `ssl` loads them only by path, so a conversion would write the key to another file.
