# BLOCK-10: a sampled run was blocked for the dispatched run of a trace

**Found by** an independent test of the verdicts, once.

**Symptom.** `plan-incomplete` for an experiment that the run had not planned, and so never queued again.

**Cause.** The trace runs one dispatched workflow, which is also a survived fault. An earlier fix left it out of the check of landed experiments, but not out of the check that its hosts then survive.

**Fix.** Both checks use one list of the planned results.

**Test.** `SurvivalCoverageTest.shouldNeedTheDispatchOfATraceToSurviveOnlyIfItIsAlsoAPlannedExperiment`.
