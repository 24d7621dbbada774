# A change page claimed that keys outside its prefix were absent

**Found by** an independent test over HTTP. A cache that followed two tags by the guide lost the records of one.

**Cause.** A page with `lists_all_keys` spanned the whole requested range, and no document limited that claim to the prefix.

**Fix.** The interval of a page lies within the bounds of a prefix with a whole tag. No interval can exclude the other keys of any other prefix, so the rule for applying a page now names the prefix.

**Test.** `TestChangePageOfATagClaimsNoOtherKey`.

**Cost.** The pages of a tag no longer cover the whole order.
