# A node with a blocked port could win a leadership back

- **Found by:** `TestNodeWithABlockedPortLosesItsLeadershipsAndThenItsReplicas`, once, on a machine with a load average of 500.
- **Cause:** by reading, since the run has no debug log: a blocked node campaigned like any other when its partition lost its leader.
- **Fix:** it leaves the first four attempts of an election to the other voters.
- **Test:** `TestNodeThatDelaysCampaignsLeadsOnlyIfNoOtherDoes`.
- **Cost:** if only a blocked node can lead, its election starts up to 5 s later.
