# The night on many machines

## Question

At the customer's size, 600 servers with a CPU each and 300,000 writes/s, does the night stay exact through a zone's reboot, a zone's network partition and the loss of machines?
What do a cut and a healed partition cost there, and how much more CPU does a write take than on 6 nodes?

One machine cannot answer this. With 600 processes on 32 cores it sustained 3,000 writes/s, and its saturated CPUs made leases end and cuts time out ([the rehearsal](benchmark.md#the-restore-of-an-export)).

A rehearsal on about 30 machines comes first. It checks the scripts and the faults, gives the 6-node figures, and shows whether one core a server suffices beside the tunnelled network.
