# `cluster get` waited 10 s under a controller of 195fd36

- **Found by:** a timeout in an upgrade test.
- **Cause:** that controller answers the unknown method `GetSettings` with a retryable error.
- **Fix:** if the call fails and the directory names a controller of feature level 0, the command fetches that node's directory and prints it, with the usual warning.
- **Test:** `TestGetSettingsDoesNotWaitForAControllerOfTheRelease`.
- **Cost:** after the loss of such a controller, the command does not wait for the election.
