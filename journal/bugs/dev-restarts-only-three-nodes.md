# `dev` restarted only three nodes of a larger cluster

After `telwick dev --nodes 5 --data-dir DIR`, `telwick dev --data-dir DIR` printed nothing while it waited for readiness, for up to two minutes. Its help promised to restart the cluster
that the directory holds, but it started the default of three nodes. `dev` deletes its boot markers, so those replicas waited for the other two voters.

It now counts the node directories, and refuses a lower `--nodes`. `TestDevRestartsEveryStoredNode` covers both. A trial of the manual found it.
