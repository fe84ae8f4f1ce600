# An engine's lost cells were blamed on the lab, and a required experiment got too few attempts (L12)

**Found by** a review of the code.

**Symptom.** A Python engine that drops one-step workflows in cells was `runner_blocked`: "the harness left out a planned part of the run". A lab would have run it again.

**Cause.** An agent takes no further job after eight lost cells. They keep running, so nothing recorded why experiments were missing.
Separately, an experiment that had ended as an optional one was not queued again when a later trace made it required.

**Fix.** The agent records `PhaseAbandoned` in its first cell, and the judge cites it under `experiment-not-landed`. The scheduler applies the limit of a required experiment to its last result.

**Options that failed.** Counting timed-out workflows in the judge misses a cell whose fault-free workflow completed just too late.

**Tests.** `ExperimentJudgeTest.shouldBlameTheEngineForExperimentsThatItsLostCellsLeftOut` and `ExperimentSchedulerTest.shouldRetryFinishedOptionalExperimentThatATraceMakesRequired`. The engine above is now `blocked`.

**Cost.** None.
