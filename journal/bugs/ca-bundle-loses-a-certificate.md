# A `ca.crt` with a byte order mark lost its first CA

**Found by** an independent test of the runbooks.

**Symptom.** During a CA rotation, nodes logged "certificates reloaded" and then refused every certificate of the new CA.

**Cause.** `AppendCertsFromPEM` skips a block that it cannot parse, and a mark hides the first block.

**Fix.** Every PEM file is read without its byte order marks, and a bundle with a damaged certificate is refused.
A second test found four more forms that lost a CA: UTF-8 and UTF-16 in one file, in either order, which are now read, and DER and `TRUSTED CERTIFICATE`, which are refused.
Refusing all invalid UTF-8 also refused a Latin-1 comment, so DER is recognized by its version field.

**Tests.** `TestFilesWithByteOrderMarksReadLikeCleanOnes`, `TestBundleWithADamagedCertificateIsRefused`, `TestBundleWithADERCertificateIsRefused`.

**Cost.** A process no longer starts with a damaged certificate in `ca.crt`, even if it needs only the others.
