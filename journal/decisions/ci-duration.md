# How CI uses its cores

**Problem.** `.ci/run` took 24 minutes on 32 idle cores, and 27 beside other work. Most of that was one process: `-race -cpu 1` ran the tests of `internal/server` one after another.
Clusters of real processes also shared one disk, and 6 of the 18 cases in [chance-failures.md](chance-failures.md) name slow syncs or load.

`go test -exec .ci/run-test-binary` now decides for each package how it runs, so CI still calls `go test ./...`, and no assertion, seed or timeout changed.

| Step | Result |
| --- | --- |
| Divide a long package's tests into 12 fixed groups | The race step fell from about 17 minutes to 279 s, on a loaded machine |
| The same, after the tests of recoveries and cuts were added | Two groups took over 10 minutes and up to 8 GB. Five tests take 15 to 24 s each without the detector, and round-robin put two into one group |
| **One process for each test, from a queue** | Chosen. The longest test bounds the step, and a process's memory is that of one test |
| Data directories of `test/` on a tmpfs | Removes the shared disk. `test/promises`, `test/storage` and `test/bench` stay on the disk, so real syncs are still tested |
| Static checks side by side; one server executable for all packages | About a minute from a cold cache |
| Continue after a failed step | One run shows every failure |

The detector slows the recovery tests of `internal/server` about 15 times, so that package alone takes 7 to 8 minutes. It runs at the lowest priority beside the other steps, since starvation cannot fail a test on virtual time.
The other packages have tests on real time, and keep a step of their own.

A test that needs a disk must not use `t.TempDir`: the one that did skipped itself on a tmpfs. It now uses `/var/tmp`, and a skip fails CI.
