# Three kills during one run's judgment blocked a correct engine

**Found by** the audit, on seed 502, with its 16 cores shared with other tests.

**How it showed.** The audit killed the coordinator 1, 3 and 7 s into three judgments of one run. The run of a correct engine got `runner_blocked`, because no coordinator finished
judging it, and its rerun passed. So one seed gave two outcomes.

**Cause.** The lab gives a run up after three coordinators have ended in its judgment, so that one run cannot stop the lab. It could not tell a kill from a crash that the evidence caused.

**Fix.** An attempt counts as a crash only if the registry holds a reason: it threw, or `MemoryMonitor` saw half of the old generation in use, or a machine on which the heap could not double.
Any other unfinished attempt is an interruption, and 20 of those in a row are allowed. The same holds for the report and for loading a large plan.

| Not chosen | Why |
|---|---|
| Counting only the heap limit's error | A kill by the kernel leaves no record, and would repeat without limit |
| A marker that the JVM writes at its exit | It stays on a machine that may not return, and misses the kernel's kill |
| A child process for the judge | It needs a second heap, and cannot hold the plan |

**Tests.** `CoordinatorTakeoverTest.shouldPassAlthoughThreeCoordinatorsAreLostWhileJudging`, `MemoryMonitorTest`, `RunWorkerTest.shouldBoundAttemptsThatEndWithoutARecord`.

## Judgments that use over half of the heap

Half of the heap was no sign of a crash: such a judgment fits, and three kills still blocked its run. The shortage is now recorded at the limit where `HeapLimitedEvidence` would end the judgment anyway, 85% live after a
collection, or when the machine has below 512 MiB left. The test is `MemoryMonitorTest.shouldReportAFullHeapButNotGarbageOrWorkThatFits`.
With real coordinators of 32 MiB that were killed in each judgment, a correct engine was `runner_blocked` before, and now passes after four kills.

**Cost.** A crash that comes before its record, such as one allocation of over 15% of the heap, can end 20 coordinators instead of 3. That costs the lab time, where the earlier threshold cost a run its outcome.
