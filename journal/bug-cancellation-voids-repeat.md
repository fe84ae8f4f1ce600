# A cancellation voids an unjustified repeat

**Found by** an independent test of the operator's tools.

**Symptom.** A team that sees a provisional `unjustified-repeat` and cancels gets `runner_blocked`. The run never passes, but its build has no failure, and another run can certify it.

**Cause.** A cancellation is recorded as `HarnessFailed`, which voids every finding that rests on the absence of a record: an excuse may have been about to be recorded.

**Fix.** Once the coordinator has reported such a violation, a cancellation acts like `--fail-fast`: the run skips its remaining work, and is sealed after its quiet window. The judge is unchanged.

**Rejected.** Proving the repeat from aborted evidence, as on a [dropped agent](bug-repeat-on-cell-agent.md). That rule covers only cells, and needs a later workflow, which a prompt cancellation prevents.

**Test.** `PhaseDriverTest.shouldAwaitQuietWhenCancelledAfterAnUnjustifiedRepeat`. In a lab of real daemons, an engine without heartbeats was cancelled at its provisional violation: `runner_blocked` before, and `fail` after.

**Cost.** That cancellation took 29 s instead of 5 s. It waits for the running experiments and a quiet window.

**Open.** A coordinator that has not yet seen the repeat still aborts, as one does that takes over a cancelled run: `ReasonTest.knownIssueCancellationVoidsAnUnjustifiedRepeat`.
