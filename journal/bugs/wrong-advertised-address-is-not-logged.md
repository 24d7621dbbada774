# A wrong `--advertise` at a restart was not logged

- **Found by:** an independent test of operations. With a closed port as its address, a node logged no warning that named it in 30 s.
- **Cause:** a restarted node did not dial its own address, and the health problem did not include it.
- **Fix:** `CheckOwnAddress` dials it and warns, also without peers. The health problem names the address too.
- **Test:** `TestRestartWithAWrongAdvertisedAddressLogsThatAddress`.
