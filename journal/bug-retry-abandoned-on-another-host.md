# An at-most-once engine failed when the retry of a failed body was lost on another host

**Found by** an independent test of the core, in a required experiment.

**Cause.** Once a step had a gate entry, only its entrants could have abandoned it, even if their bodies had failed.

**Fix.** If every entry failed, any host can have lost the retry, from the last entry on.

**Test.** `StepTriggerTest.shouldLetAnyHostLoseTheRetryOfAFailedBody`. In its second case, a crash before the failure still excuses nothing. **Cost:** none.
