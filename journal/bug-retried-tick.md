# A schedule was deleted before a retried tick could show its duplicate (N7)

**Found by** an independent test with defective engines.

**Symptom.** An engine whose retried tick created the next tick again passed on one of two seeds.

**Cause.** The schedule was deleted after any two first effects that followed the healing, and the retried tick's was one of them. Later ticks could also overtake the retry,
so the deletion could precede it.

**Fix.** Only ticks that begin after the last effect of a faulted tick count, and two periods must pass, since missed ticks may run all at once. The schedule also waits
for the retry: until `recoveryDeadline` if a faulted tick has no effect or a host crashed, and otherwise for the expiry time. A retry ends that wait.

**Options that failed.** The first version noted the faulted ticks only while a fault was unhealed. A failed body is applied and healed between two calls, and the new test showed that it was missed.
Waiting `recoveryDeadline` after every fault was rejected for its cost.

**Tests.** `CapabilityExperimentsTest.shouldDeleteScheduleOnlyTwoTicksAfterTheRetryOfAFailedOne` and `shouldKeepScheduleUntilRecoveryDeadlineIfCrashedTickIsNotRetried`.
The variant `effectively-once-recreated-tick` fails, and its twin `effectively-once-idempotent-tick` passes. The tester's own engine was not available.
`shouldFaultFirstTickThatRunsAndDeleteScheduleAfterTwoLaterOnes` gained one second before its last tick, and an assertion that the schedule still exists then.

**Cost.** An experiment on a schedule takes up to `recoveryDeadline` longer.
