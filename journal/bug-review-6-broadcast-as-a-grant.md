# REVIEW-6: a notification counted as a grant to a paused host

**Found by** a second reader of the judge's changes, by reading. A scripted history confirmed it.

**How it showed.** A host had been paused for a lease when a message named the workflow. Another host ran the step, and the first ran it too when it resumed. The run passed, although no poll was open.

**Cause.** The manual required an open poll, and `ExpiryRule` checked only the message's time.

**Fix.** A proof needs a recorded long poll at that time, or `assignment: server`. The message's own age cannot tell, which was the first guess: the proxy dates a push from the connection's earlier traffic.

**What remains.** With an open poll, a double grant under leases for each step has the records of a correct engine with one lease for each host (VERDICT-4).

**Test.** `ClaimBoundTest.shouldNotTakeABroadcastForAGrantToAHostThatHadBeenPausedForAWholeLease`. There is no variant. **Cost.** None.
