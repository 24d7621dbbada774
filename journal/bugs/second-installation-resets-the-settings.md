# A second installation reset the backup settings

**Found by** an independent test of the guides. The upgrade step "install `deploy/backup` again" turned encryption off, and cut the retention from 365 days to 30.

**Cause.** The runbook installed the template over `backup.env`, as the install guide did with `telwick.env`. It also left the earlier follower running.

**Fix.** Both guides install the template only if the file is absent, and the runbook restarts the follower. The script has a default for each new setting.

**Test.** `TestSecondInstallationKeepsTheSettings` runs both code blocks twice.

**Cost.** None.
