# `MaxRate` allowed a burst of two seconds

**Found by** an independent test of the Go client's stated bounds.

**Symptom.** With one worker and `MaxRate` 500, 1,000 records arrived within 100 ms after a slow handler.

**Cause.** A page took its tokens before it waited for a handler, and the bucket refilled meanwhile.

**Fix.** It takes them once a handler is free. The same case then delivers 528.

**Test.** `TestMaxRateAllowsOneSecondOfBurstAfterASlowHandler`. **Cost.** None.
