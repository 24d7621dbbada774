# The simulated operator repeated a decommission that could not finish

- **Found by:** one of 100 fresh simulation seeds.
- **Cause:** in the simulation, not the product. A draining node found earlier bit flips, quarantined its directory and rejoined under a new ID. Its former ID could never confirm an erasure, so `node decommission` failed and advised `declare-lost`. The simulated operator only repeated the command.
- **Fix:** if another identity answers on the machine, it declares the former one lost, without `--force`. The decommission must then succeed by the same deadline.
- **Test:** the seed, replayed on its commit, fails without the change and passes with it.
