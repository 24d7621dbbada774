# The night on many machines

## Question

At the customer's size, 600 servers with a CPU each and 300,000 writes/s, does the night stay exact through a zone's reboot, a zone's network partition and the loss of machines?
What do a cut and a healed partition cost there, and how much more CPU does a write take than on 6 nodes?

One machine cannot answer this. With 600 processes on 32 cores it sustained 3,000 writes/s, and its saturated CPUs made leases end and cuts time out ([the rehearsal](benchmark.md#the-restore-of-an-export)).

A rehearsal on about 30 machines comes first. It checks the scripts and the faults, gives the 6-node figures, and shows whether one core a server suffices beside the tunnelled network.

## The size

The rehearsal passed on 18 one-core servers, but left them only about 7% idle: the tunnel, interrupts and stolen time took twice as much as the server. Packets cost more in a larger cluster, so 600 such machines would measure their saturation.
600 machines of two cores exceeded the budget. The run therefore has **600 servers on 300 machines of three cores.** Each server is pinned to a core of its own, and the third core is left to the tunnel.
