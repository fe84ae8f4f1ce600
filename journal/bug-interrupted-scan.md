# STAGE-11: no scan was interrupted while a host started

**Found by** a model of a public bug report.

**Symptom.** A sweep reads the live hosts and then lists the claims, so a host that starts and claims in between looks dead. The engine passed.

**Cause.** A sweep's requests are idle traffic, which the trace subtracts. No experiment had a point in them.

**Fix.** The plain trace lists the shapes of the replies to idle hosts. For each, an experiment pauses a host at that reply, restarts the other two, and only then submits the workflow. The host resumes while a new process waits at the gate.

| Option | Why not |
|---|---|
| Hold the first reply of every idle shape at once | On a shared connection the poll's reply blocks the sweep's first request, which then reads fresh data |
| Number the idle shapes in each cell | The plan would need a limit, and a replay could hit another request |
| Take the shapes from the idle observation alone | It lasts about two leases, and a sweep may be slower. The hosts that take no part in the three traced runs add about four times as much |

**Test.** `EnumeratorTest.shouldInterruptEachIdleRequestWhileTheOtherHostsRestart`, `DeferredFaultsTest`, and `effectively-once-stale-sweep` with its twin `effectively-once-ordered-sweep`. The original engine was not available.

**Still open.** These experiments are optional. A scan that recurs less often than `recoveryDeadline`, or whose requests share one shape, can be missed.

**A fault of the fix.** An independent test paused a scan inside a lock that a starting host needs, with a `startTimeout` below `recoveryDeadline`. The engine was blamed for the failed start. The pause now ends after half of `startTimeout`, and that experiment does not land: `DeferredFaultsTest.shouldResumeTheScanBeforeABlockedStartTimesOut`.
