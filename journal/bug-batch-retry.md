# An engine that retries a whole batch passed

**Found by** a tester of engines.

**Symptom.** An engine claims up to 10 workflows in one poll, and requeues them all if one step throws. It passed all of `thorough`.

**Cause.** Experiments started their workflows one by one, so no batch had two. The load fills batches, but has no error.

**Fix.** A failed body and each action of the receiver also run, as required experiments, on a workflow in the middle of a burst of 13. The engine now fails: its failed batches had 7 and 10 steps.
Its fixed twin passes, as do the `effectively-once` variant, an outbox, an `at-most-once` queue and `correct-declared-step-timeout`.

| Option | Why not |
|---|---|
| Hold the other workflows at their gates | A batch that runs in order would never reach the tested step |
| Hold the polls during the burst | A submission may share their connection |

**Test.** `InterpreterTest.shouldSubmitInTheMiddleOfABurstWhoseOtherStepsRunAtOnce`.

**Limit.** Nothing proves that the engine made a batch of the burst. One whose polls outrun the submissions claims each workflow alone.

**Cost.** Eight experiments.
