# New witness addresses lost a run's evidence

**Found by** an independent test of the operator's tools.

**How it showed.** After a restart with other witness ports, a run with a proven duplicate was signed as `runner_blocked` with 0 effects.

**Cause.** The fence and the export used the addresses that were stored at the run's registration.

**Fix.** They use the config's shards, as downloads already did.

**Test.** `LabRollbackTest.shouldJudgeARunWhoseWitnessesHaveMovedAndLostItsSchedule`.

**Cost.** None.
