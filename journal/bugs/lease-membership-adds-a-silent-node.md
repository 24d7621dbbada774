# The lease's membership gained a silent node, which ended every lease

**Found by** the simulation, in 1 of 122 seeds with `-replicas changing`, in the scenario "rollout with a wrong data directory". No answer was wrong.

**How it shows.** Four of seven machines run on wrong directories for 10 s, and return to the right ones. About 19 s later all seven nodes stop serving, and stay so.

**Cause.** Three of the four temporary identities entered the membership, beside the three other nodes. That change could be confirmed only after the return, which had ended those identities.
The next review came 1.8 s after the return, before any of them was marked down, and added the fourth. Three of seven members then ran, and the controller needs a lease to commit another set.

**Fix.** A change starts only once the nodes that have stored the current membership can renew a lease of the new set. A node that has ended before that membership was committed never counts.
Repairs wait for a deferred change as for one in progress. `TestLeaseMembershipGainsNoSilentNodeThatEndsEveryLease` failed before.

| Other option | Outcome |
| --- | --- |
| Add only nodes that have stored the current membership | The removal of a running member can end the leases too |
| Mark a node down when another identity reports from its address | It covers only nodes that keep their addresses |

A failure of most members just after a change still stops the cluster, as it does at any other time.

## What stays open

A later seed of three nodes found a related outage. A temporary identity replaced its machine's node in the membership. That node returned on the right directory, but could re-enter only when the temporary identity was marked down, 3.4 s later.
Another node lost its disk in that interval, when the cluster already looked healthy, so one of three members ran. No answer was wrong.
`TestLeasesSurviveAFailureJustAfterAWrongDirectoryIsUndone` expects the outage. The second option above would probably shorten the interval; it was not tried.
