# One run could stop the lab for every team

**Found by** an independent test of the lab's limits: a run of 50,000,000 steps ended a coordinator with 320 MiB of heap at every restart, five times until the script stopped. A reading found the other paths below.

**Cause.** Only a successor's judgment was counted. Everything else that one run can make fail was repeated without a limit.

| Path | Fix |
|---|---|
| A profile that cannot fit | 422 at submission, before any plan is drawn. The estimate is 24 bytes a step, 100 a workflow, and 512 a race or fault. A plan retained 129 MiB for 2,000,000 workflows, and 186 MiB more for 1,200,000 races and faults |
| Loading the plan | Only for a plan of 32 MiB or more. After three crashes in a row a run that has not started is cancelled with that cause, and one that has tries again every 10 minutes. After the first it is loaded alone, so that another run's crashes do not count |
| The provisional judge | Off from a run's fourth execution on, and freed before the final judgment |
| The judge | Counted from the first attempt |
| The report | Takes turns with the judge. After three crashes it is signed without histories and plots |
| A judgment that does not end | The next one starts after 2 minutes, and after 30 the run is `runner_blocked` |
| An exception in every attempt | After five, a run without a verdict is cancelled, which frees its agents. Outages do not count. An `Error` used to end the worker's thread for good |

A coordinator with a larger heap starts each count again.

The first script now gets 422. With 5,000,000 steps, just within the estimate, the coordinator ran out of heap three times before the seal. It then stayed up for the
remaining 2 minutes without the provisional judge, and another team's run passed. The large run was not followed to its end.

The first version counted every plan and every orderly stop, so an independent test got a certification cancelled by three quick restarts, and a published run could wait for ever.
An interrupt now resets the count of the plan, the judge and the report, unless a successor has already taken the epoch.

**Not chosen.** Counting every takeover against every running run would let a failing machine, or another team's run, end a correct run. A child process for the judge would contain a crash at once, but always be cold.

**Tests.** `HeapEstimateTest`, `RunWorkerTest`, `SharedJudgeTest`, and `CoordinatorTakeoverTest.shouldSignPlainReportOnceRenderingHasEndedThreeCoordinators`.

**Cost.** Five more registry writes a run, two of them before the publication. A judgment that timed out keeps its thread until the coordinator restarts. The heap is not reserved, so runs
that fit one by one can still exhaust it together. The counters' document has format 2, and 1 still opens.

## Evidence larger than the heap (J50, D51)

Counting bounded the crashes, but one run could still cause three with the provisional judge and three with the final one. Both grow while they read records, so `HeapLimitedEvidence` checks the heap there. Above 90% it
collects, and if over 85% is live it ends the judgment with an error. The provisional judge is freed, and the final one is abandoned after three attempts, in the same process.

A Python engine that sent 227 MiB of attempts in its cells, to a coordinator with 160 MiB, ended four processes without the check. It now ends none, and is `runner_blocked`. The test is `HeapLimitedEvidenceTest`.

A local run has no second attempt, and ended with that error and no verdict. It is now `runner_blocked` at once (`CoordinatorTakeoverTest.shouldPublishRunnerBlockedIfALocalRunExceedsTheHeap`).

The cost is that a judgment which needs the last 15% of the heap may be abandoned. Memory that is allocated after the reading, or by the report, is still bounded only by the counters.
