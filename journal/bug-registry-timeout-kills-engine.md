# A registry timeout killed an engine that a successor could resume

**Found by** a reading of `RunExecution`.

**Cause.** After a timeout, an execution wrote an unpublished result and collected the logs, which is right for `effectcert run`. An agent kills a sandbox before it serves logs, so in a lab the successor found an aborted run.

**Fix.** A lab's execution collects no logs for an unpublished result. It deleted them anyway.

**Test.** `CoordinatorTakeoverTest.shouldLeaveEngineRunningForSuccessorAfterRegistryTimeout`.

**Cost.** None.
