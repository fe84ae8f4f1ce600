# A stale workflow cache was blocked instead of failed (J7)

**Found by** the second blind trial.

**Cause.** In a workflow of three steps, the returning host wrongly reran only step 1, which it may have claimed before its pause. The judge was right to doubt.

**Fix.** The sequence also runs on four steps. Step 2 is not claimable until the pause has ended, so its rerun fails. `stale-workflow-cache` failed those experiments in one run.

**Test.** `EnumeratorTest`. **Cost:** four experiments.
