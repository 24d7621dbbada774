# A varying delay between nodes slowed scans a hundredfold

- **Found by:** an independent test under load. With a one-way delay that alternated between 0.5 and 3 ms, scans fell from 210 to 2 MB/s, and a decommission took 75 s instead of 8.
- **Cause:** the pacer took any short delay for its own queue, and never checked whether a lower limit had helped.
- **Fix:** it briefly stops the transfers, and lowers the limit only if that removes the delay. See [the design](../decisions/link-drains.md).
- **Test:** `TestShareReturnsAfterAFaultOfANoisyLink` and `TestFlowToANodeKeepsAShareOnANoisyPath`, on a queue model. [The send window](../decisions/send-window.md) has since replaced the pacer.
- **Cost:** under clustered noise, the queue model misses its bounds on some seeds other than the default.
