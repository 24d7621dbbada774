# Leaderships moved after a shared slowdown had ended

- **Found by:** a test of three real nodes with 9,999 partitions. The restart of all three overloaded each. About a minute later, with no fault, two of them took 5,400 leaderships from the third, and the balancer began to return them.
- **Cause:** a node counts as slow for 30 s after its last slow sample. The last one whose period ended handed over to the others, although it too had recovered.
- **Fix:** a slow node keeps a leadership if it has had no slow samples since another voter ceased to report slowness. The 30 s stay, and nothing changes for a node that is slow alone.
- **Tests:** `TestLastNodeToRecoverFromASharedSlowdownKeepsItsLeadership` and `TestLeadershipMovesAfterASharedSlowdownOnlyFromANodeThatIsSlowAgain`.
- **Cost:** after a shared slowdown, a node that stays slow hands over up to 1 s later, and an intermittently slow one in its next slow period.
