# OPERATOR-1: explain crashed on a run of 0.5.0

**Found by** an independent test of the operator's tools, minutes after the format was raised.

**Symptom.** `explain` exited 3 for a step or a finding of the main task, and the build could not train one AOT cache.

**Cause.** The reader of earlier evidence scanned the run's own streams. Format 5 is the first earlier format that has tasks.

**Fix.** It reads the finding's task, or the last main task.

**Test.** `CompatibilityTest.shouldListTheRecordsOfAnEarlierReleaseWithoutJudgingThem`, which now includes 0.5.0.
