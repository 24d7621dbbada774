# `verify` passed a chain that `import` refused

- **Found by:** an independent test of the backup commands. With one catch-up file of a base damaged, `verify` exited 0, `import` exited 2, and `--allow-partial` restored 6,314 of 10,000 intact records.
- **Cause:** a restore never reads the catch-up of a base, but each check had a list of files of its own. That of `import` had been corrected (chain-repair.md).
  `export --base` still refused such a chain, and `backup list` called it broken.
- **Fix:** `selectNeededFiles` is the one list for `verify`, `import` and `export --base`. `backup list` judges a base by its pass.
- **Test:** `TestCommandsAgreeOnTheFilesThatAChainNeeds` removes a file of each kind.
- **Cost:** `verify` reads the files of an increment's chain, and those of a catch-up, once more. In return it names every damaged file, where it stopped at the first in each interval.
