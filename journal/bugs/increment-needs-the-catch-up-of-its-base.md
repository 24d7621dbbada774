# Writers needed the catch-up of their base

- **Found by:** an independent test of the jobs. After a base had lost a catch-up file, its continuous backup verified, but could not resume, and no increment could start.
- **Cause:** they checked the files of a restore of the base, which include its catch-up.
- **Fix:** they check only the files of each pass.
- **Test:** `TestCommandsAgreeOnTheFilesThatAChainNeeds`, which had expected the refusal. It now checks the records of the increment.
- **Cost:** none.
