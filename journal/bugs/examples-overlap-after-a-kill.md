# The examples lost or repeated keys after a kill and a rerun

- **Found by:** an independent test of the examples. After `kill PID`, 13 of 16 reruns of the shell example exited 0 with a missing or repeated page, and the Go example repeated most keys.
- **Cause:** `curl`, or the program under `go run`, outlived its killed parent, and kept writing the files of the new run. Nothing locked them.
- **Fix:** all three examples take an exclusive `flock` on the output before they read the checkpoint. The shell's children inherit it. They wait rather than refuse, because the README promises that the rerun finishes the file.
- **Test:** `checkOverlappingRuns` in `TestExamplesResumeAfterAKill`.
- **Cost:** the shell example needs `flock`, and the Python one a Unix system. A run that waited for one that finished scans again from the start.
