# Downloads left a coordinator `disk-full` for as long as it stood by

**Found by** an independent test of the operator's tasks: a series of downloads filled the active coordinator's disk, it handed over, and it never became healthy again.

**Cause.** Only an active lab evicted the cache.

**Fix.** The daemon evicts it while it has no active lab.

**Test.** `LabStandbyTest`.

**Cost.** None.
