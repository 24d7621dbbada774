# A copy left a prefix hold that only a part of its tag enforced

- **Found by:** a tester, who interrupted a copy while it added a hold to a divided tag. The resume exited 0, and 100 of 200 held keys could be deleted.
  Reading showed two more forms: a copy never released a hold that only the end of its prefix had, and exited 1 after a partial change in the source.
- **Cause:** the comparison used `ListHolds`, which yields a prefix hold only from the partition in which it starts.
- **Fix:** it joins the parts of a hold from every page. A gap in the destination counts as missing. A hold with a gap in the source is carried whole,
  and is [suspended](copy-drops-legal-holds.md) if it refuses a key. The generation of a carried hold covers those of all its parts.
- **Test:** `TestCopyCompletesAHoldThatAPartOfTheDestinationLacks`, `TestCopyReleasesAHoldThatOnlyTheEndOfItsPrefixHas`, `TestCopyCarriesAHoldThatAPartOfTheSourceLacks`, `TestCopyUpdatesAKeyThatAnInterruptedHoldAddHasMissed`.
- **Cost:** the comparison has the holds of one tag in memory.
