# Overlapping commands left `read-only` on while partitions took writes

**Found by** an independent test of the operator's commands. `read-only on` and `off` started within 10 ms, and both exited 0. In about 20 of 30 rounds the partitions then contradicted the setting, at worst all 60.

**Cause.** Each command changed the partitions and the setting in separate requests, with nothing that ordered two commands.

**Fix.** A command first takes a generation from the controller, which refuses the setting of an older one. It then reads the partitions' epochs, confirms its generation,
and changes each partition at the epoch that it read. Every change of the mode starts a new epoch, so a request of the earlier command applies before that of the later one, or never.
No log entry changes its format. The superseded command exits 3.

A code review had also suspected that `on` without a system quorum stops writes that `off` cannot resume. It did. The command now fails before it changes a partition.

**Tests.** `TestOverlappingReadOnlyCommandsLeaveOneMode` and `TestReadOnlyChangesNothingWithoutASystemQuorum`.

**Cost.** Two or three more commits of the system partition for each command. Generations need feature level 1, and a command line of the previous release takes none.

## Below level 1

**Found by** a review of upgrades. Without generations, both commands still exited 0 beside partitions that contradicted the setting.

**Fix.** A controller of `195fd36` cannot order commands, so each checks the partitions after its last change. The one that stores the setting last sees their final modes, and exits 3 on a contradiction. Repeating it repairs the mode.

**Test.** `TestOverlappingReadOnlyCommandsReportAMixedModeBelowLevel1`. **Cost.** One more status request to each node.
