# A voided update was deleted although it was the only copy of lost writes

- **Found by:** a review, and then reproduced on virtual time. An export lost a file of its pass while the cluster's disks were restored. Its resume exited 0, and deleted the update that had the lost writes.
- **Cause:** the repeated pass voided the update, whose watermarks were then dropped with it.
- **Fix:** before each further step, the export checks the watermarks of every update that followed other passes, as it did for catch-ups.
- **Test:** `TestVoidedUpdateIsKeptIfTheClusterHasLostItsWrites`.
- **Cost:** each step reads every earlier plan.
