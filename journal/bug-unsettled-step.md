# STAGE-1: the settled step was not settled

**Found by** an independent test of the verdicts, with `unsettled_without_takeover.py`.

**Symptom.** An `effectively-once` engine without `takeoverTimeout` passed although it ignored every checkpoint. DBOS's certificate had the same gap.

**Cause.** The interpreter held the next gate for the expiry time, 4 s for DBOS. The judge settles a step of such an engine only after `recoveryDeadline`, 20 s. So the crash excused the repeat of every earlier step.
The point in a wait and the slow step before a takeover had the same mistake.

**Fix.** `HoldTimes.getSettlementHold` covers the judge's time, from the latest effect on. `SettlementPremise` asks the judge's own `Ownership` whether the step was settled at the first point, and denies coverage otherwise. See [premises.md](premises.md).

**Test.** `PremiseTest`, `InterpreterTest.shouldHoldTheGateUntilRecoveryDeadlineSettlesAStepWithoutTakeover`, and the variants `effectively-once-ignored-checkpoints` and `effectively-once-no-takeover`.
A DBOS adapter that runs each body outside its checkpoint fails the replay `crash-after-settled-step.json`, and the unchanged adapter passes it.

**Cost.** For DBOS, 17 s more for each round of experiments with a settled step, a wait or a slow step. Nothing for an engine with a takeover.
