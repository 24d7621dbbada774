# After one start with `--trust-disk`, a reboot beside a dead node waited

**Found by** an independent test of restarts on real processes.

**How it showed.** A node was restarted once with the flag, as the manual says. Another node died later, and 15 s after that the first rebooted without the flag.
Four of ten partitions waited for the dead node.

**Cause.** A trusted process recorded no exclusion, because it assumed that its successor has the flag too. The fault tests hid that with a second restart, which the manual calls needless.

**Fix.** The flag now concerns only the start. The process records exclusions like any other, and counts a rebooted witness only for those that it found at its start.
A trusted start keeps its continuity ID unless a marker or a peer refutes the statement. A cluster that always runs with the flag can therefore end its exclusions after any reboots.
Counting rebooted witnesses for the new exclusions too would have made a later restore of that disk unsafe beside a clone of a witness.

**Tests.** `TestTrustedDiskClosesEarlierGapsAndCoversALaterRebootWithoutTrust`, `TestTrustedWitnessEndsAnExclusionAfterItsReboot`. `TestPromises` and the simulation's
scenario no longer restart those nodes a second time.

**Cost.** A trusted node now polls witnesses during an outage. Like any node, it can keep a returned voter out after a witness has rebooted without the flag, until its own next start.
