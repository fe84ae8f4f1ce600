# The displaced owner's second fault went to its successor

**Found by** an independent test with an engine that releases a workflow without a fence after a 503.

**Symptom.** The engine passed all of `thorough` on one seed. In the sequence that was meant for it, the 503 hit the successor, and the experiment counted as landed.

**Cause.** A point of a host under a fault is skipped. A resumed owner sends at once, but is available only after its health check.

**Fix.** A refusal needs no available host, so it applies as soon as the owner's fault is released. At an effect, the owner's ack waits for its health check, for at most the settle time.

**Options that failed.** A longer wait was rejected, since it would approach `ackTimeout`. So if the health check is slower, a fault at an effect still goes to the successor.

**Tests.** `ActionsTest.shouldRefuseTheAttemptOfAResumedOwnerBeforeItsHealthCheck` and `shouldKeepTheEffectOfAResumedOwnerForTheNextFault`. The tester's case now fails, by both the pause and the partition.

**Cost.** None.
