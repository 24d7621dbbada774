# An upgrade after a rollback counted as a reboot

**Found by** an independent test of upgrades on real processes.

**How it showed.** A node was upgraded, rolled back to 195fd36, and upgraded again while another node was down. Every partition waited, and the log said "no boot marker".

**Cause.** The marker holds its file's change time, to detect a copy. 195fd36 writes one byte at each start, which changes that time, and leaves the stored one.

**Fix.** That byte now says whether the stored ID is maintained: this release sets it to 1, and 195fd36 overwrites it with 0.

**Test.** `TestMarkerFileSurvivesAProcessOfThePreviousRelease`.

**Cost.** As at a first upgrade, a copy of a marker that 195fd36 last used is not detected.
