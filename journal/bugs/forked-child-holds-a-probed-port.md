# A node of a local cluster found its reserved port in use

- **Found by:** one failure of `TestOriginalThatStartsBesideItsRunningCopyExits`.
- **Cause:** a child that is forked during the probe of a port holds the probe's listener until its exec.
- **Fix:** the probe excludes forks, and does not listen.
- **Test:** `TestFreeAddressCanBeBoundWhileProcessesStart`.
- **Cost:** none.
