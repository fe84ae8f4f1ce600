# A cancellation voids an unjustified repeat

**Found by** an independent test of the operator's tools.

**Symptom.** A team that sees a provisional `unjustified-repeat` and cancels gets `runner_blocked`. The run never passes, but its build has no failure, and another run can certify it.

**Cause.** A cancellation is recorded as `HarnessFailed`, which voids every finding that rests on the absence of a record: an excuse may have been about to be recorded.

**State.** Open, and no fix was tried. The rule that proves a repeat on a [dropped agent](bug-repeat-on-cell-agent.md) could serve here too, but it covers only cells.

**Test.** `ReasonTest.knownIssueCancellationVoidsAnUnjustifiedRepeat`.
