# A run executed twice under one id after a restore (L3)

**Found by** an independent test of backup and restore.

**How it showed.** The backup held a queued run, which then started. After the restore it started again, and its verdict counted the first
execution's records on the second shard. My run at 0.3.0 ended `runner_blocked` with 414 effects, after a minute's stall; no wrong `fail` was seen, but
a step that both executions record is a `repeated-effect`.

**Cause.** Only the registry's checkpoint says that a run has been assigned, and the restore removes it.

**Fix.** After the checkpoint and before the first phase, every responding node outside the first shard stores `receipts/RUN.started`. A run without a
checkpoint that has such a file is aborted before it is assigned, and is rerun under a new id. The other shards' witnesses and the run's agents, which
are the only nodes that can hold the first execution, are among those nodes.

**Options rejected, by reasoning.** A receipt that stops the lab: no verdict was lost, so the operator has nothing to decide. Asking the witnesses for streams: it
misses an agent that survived the restore. A marker before the checkpoint: an ordinary takeover between the two would abort the run.

**Tests.** `LabRollbackTest.shouldNotExecuteARunAgainThatWasQueuedAtTheTimeOfTheBackup`,
`RollbackDetectorTest.shouldRememberAStartThatTheRegistryHasLostWithoutStopping`. The tester's script now shows the abort within a second.

**Cost.** Two rounds of calls and one empty file on each node for each run. A run that 0.3.0 started has no marker.
