# STAGE-7: no store error met a second workflow

**Found by** an independent test of the verdicts.

**Symptom.** An engine that runs the steps of a host's other workflows again after one workflow's store error passed. The defect never fired.

**Cause.** The preconditions were applied to the actions of `ActionCatalog`. Store errors have an enumerator of their own, which applied only the settled step.

**Fix.** `StoreErrorEnumerator` uses the same `admitsPrecondition`, for the settled step and the second workflow. [The plan as a table](plan-table.md) guards the kind.

**Test.** `EnumeratorTest.shouldInjectEachStoreErrorBesideASecondWorkflow`, and `effectively-once-restarted-workers` with `effectively-once` as its twin. The finder's engine now fails.
