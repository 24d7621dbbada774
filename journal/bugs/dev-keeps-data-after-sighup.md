# `dev` left its temporary data after SIGHUP

- **Found by:** an independent test of the commands.
- **Cause:** the signal of a closed terminal ended the process before its cleanup.
- **Fix:** `dev` treats SIGHUP as Ctrl-C, unless `nohup` has set it to be ignored.
- **Test:** `TestDevDeletesItsTemporaryDataOnSIGHUP`.
- **Cost:** none.
