# A heartbeat that ends at its first error was found only by chance

**Found by** a tester of engines.

**Symptom.** A JDBC engine whose periodic renewal ends with its first exception passed one filtered run, with TLS, and failed another.

**Cause.** The slow step after the error was the workflow's next one, which a shared queue can give to a healthy host.

**Fix.** Three required sequences follow a reset, dropped requests or a partition with a slow step on every host. The engine with TLS now fails, and its twin without the defect passes, in one run each.
Occupying every worker was rejected, since it leaves no rival.

**Test.** `ActionsTest.shouldAddSlowStepsAfterCompletionUntilEveryHostRunsOne`. `EnumeratorTest` checks that the action is required.

**Limit.** A host that takes none of 12 workflows gets no slow step.

**Cost.** Three experiments.
