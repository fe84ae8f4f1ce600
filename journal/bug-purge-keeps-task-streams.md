# OPS-3: a purge reported success and deleted no stream

**Found by** an independent test of the operator's tools at 0.5.0.

**How it showed.** After a restore of the first shard, `lab recover --accept-loss` and `lab purge` exited 0, and the witnesses kept every stream of the run.

**Cause.** Each task has a run id of its own on the witness, and a purge took those ids from `StreamSizes` in the registry. The restore had removed that document. The same list lacked any task that a restore had made the registry forget.

**Fix.** A run's tombstone covers its tasks, so a purge needs no list. `PurgeMonitor` used the same sizes to look for streams, and now simply repeats each deletion, which a replica that has the tombstone answers from memory.

**Test.** `WitnessSocketTest.shouldDeleteEveryTaskOfARunAndNoOtherRun`.

**Cost.** None: a purge makes one call and one file on each replica, instead of one for each task.
