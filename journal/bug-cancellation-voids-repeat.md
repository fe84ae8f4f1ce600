# A cancellation voids an unjustified repeat

**Found by** an independent test of the operator's tools.

**Symptom.** A team that sees a provisional `unjustified-repeat` and cancels gets `runner_blocked`. The run never passes, but its build has no failure, and another run can certify it.

**Cause.** A cancellation is recorded as `HarnessFailed`, which voids every finding that rests on the absence of a record: an excuse may have been about to be recorded.

**Fix.** Once the coordinator has reported such a violation, a cancellation acts like `--fail-fast`: the run skips its remaining work, and is sealed after its quiet window. The judge is unchanged.

**Rejected.** Proving the repeat from aborted evidence, as on a [dropped agent](bug-repeat-on-cell-agent.md). That rule covers only cells, and needs a later workflow, which a prompt cancellation prevents.

**Test.** `PhaseDriverTest.shouldAwaitQuietWhenCancelledAfterAnUnjustifiedRepeat`. In a lab of real daemons, an engine without heartbeats was cancelled at its provisional violation: `runner_blocked` before, and `fail` after.

**Cost.** That cancellation took 29 s instead of 5 s. It waits for the running experiments and a quiet window.

## Every cancellation heals and seals

That fix depended on what one coordinator had seen, so a successor still aborted. The condition is deleted: a cancellation always skips the remaining work, and never records `HarnessFailed` once a workflow
can have been submitted. The judge then says `fail`, or `blocked` for the skipped work, and the coordinator replaces any `pass` or `blocked` with the cancellation's `runner_blocked`, which `verify` repeats.

| Option | Why not |
|---|---|
| Always wait for the whole quiet window | A profile can set a window of hours, and a cancellation is the operator's only way to free those agents |
| Seal as soon as the faults are healed | A stall that excuses the last repeat is recorded only after it has passed the threshold |
| Pass the drain deadline early | `endless-redelivery` rests on that record, so it could invent a violation |
| A new event and reason | The replacement already existed for a cancellation after the seal |

So the streams are sealed once the engine has been quiet for `outageTimeout`, which the operator sets, or for the window if that is shorter. Without a full window the judge proves no lost effect.
A run whose agents have not reached the controls is aborted at once, since it has no step.

**Cost.** A cancelled `quick` run takes its quiet window longer. An engine that never becomes quiet keeps its agents until the drain deadline.

**Tests.** `LabAccidentTest.shouldFailARunThatIsCancelledAtATakeoverAfterAnUnjustifiedRepeat`, and three in `PhaseDriverTest`.
