# An exclusion kept its dead witnesses

- **Found by:** the simulation (seed 212613). With one live witness left, or a new one that had not confirmed the stamp, a reboot waited where the manual said that it served.
- **Cause:** neither a silent witness nor a newly responding node renewed an exclusion.
- **Fix:** `planExclusions` renews it in both cases. See [the design](../decisions/exclusion-witnesses.md).
- **Test:** `TestVoterRebootsAfterHalfOfItsWitnessesHaveFailed`, `TestVoterRebootsWithAWitnessThatWasDownWhenTheExclusionBegan`.
