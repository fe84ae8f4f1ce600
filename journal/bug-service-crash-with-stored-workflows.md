# The main deployment's services never crashed (J21)

**Found by** a review of the journal (one-mechanism.md).

**Symptom.** A recovery that is wrong only beyond its first page of workflows was met only if a cell happened to have stored that many.

**Cause.** Service crashes had moved to the cells.

**Fix.** A profile with experiments plans one crash of the services, at the workflow nearest to 90% of the load. Under `exactly-once` it happens there, with steps in flight. Under the other guarantees it follows the load.
A host whose services are on another agent now waits 5 s between start attempts, because its agent cannot see their restart.

**Options that failed.** A crash in flight under every guarantee was rejected by estimate. It excuses each step that is not yet settled: at a lease of 1.5 s, about half of the load of `thorough`
and 2% to 6% of a certification's, against a limit of 5% on synthetic duplicates that pass.

**Tests.** `ServiceCrashTest` and `PlanTest.shouldCrashTheServicesOnceMostWorkflowsAreStored`. Both `paged-recovery` variants fail in the main deployment. Their twins are the reference engine and `effectively-once`.

**Cost.** One restart of the services in `thorough` and `certification`, which must fit their `startTimeout` with the load's data. Schedule digests change. A full-size run was not measured.
