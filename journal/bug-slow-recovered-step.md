# No recovered step kept running on a host that had started after it (L17)

**Found by** an independent test with defective engines.

**Symptom.** A scan requeued a step whose start time preceded its host's, and a takeover kept the old start time. The engine passed `thorough`.

**Cause.** A successor was kept running only after a pause or a partition, and so on an old host.

**Fix.** Two fixed sequences crash the owner or every host, restart at once, and keep the recovered step running for `recoveryDeadline`. A slow step no longer needs its host to be ready, since a host may recover a step before its health check passes.

**Tests.** `EnumeratorTest.shouldKeepStepRunningOnAHostThatStartedAfterIt` and `ActionsTest.shouldHoldStepOfHostThatIsNotYetReady`. The variant `effectively-once-stale-start-time` fails, and `effectively-once-reset-start-time` passes.
The tester's own engine was not available.

**Cost.** Two more experiments.
