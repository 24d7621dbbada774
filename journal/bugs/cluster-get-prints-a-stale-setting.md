# `cluster get` printed the default of an acknowledged setting

**Found by** an independent test of the operator's commands. Every node was killed just after `cluster set`. With one node restarted, `cluster get dead-after` printed `5m` instead of `2h`, with no sign of doubt.

**Cause.** The command ignored a failure to reach the controller, and printed the endpoint's copy of the directory, which is saved with a delay.

**Fix.** The command reads the settings linearizably from the controller, and waits up to 10 s for its election. Without a system quorum, the right value is unknown: the command
then prints the endpoint's copy with a warning, because an operator needs the settings during an outage too.

A restarted node still acts on its own copy until it hears from the controller, as does a node that is cut off.

**Tests.** `TestDeposedControllerReturnsNoSettings` and `TestDataIsServedWhileTheSystemPartitionIsUnavailable`.

**Cost.** A barrier in the system partition for each command.
