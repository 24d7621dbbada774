# Unknown paths answered callers without a certificate

- **Found by:** an independent test of the security guide, which got 404 and 405 in place of 401.
- **Cause:** only known routes checked the role.
- **Fix:** both answers need the `read` role.
- **Test:** `TestUnknownPathsAndMethodsNeedACertificate`.
- **Cost:** none.
