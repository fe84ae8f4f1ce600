# DOC-6: a batch's crash came after a deferred write

**Found by** the review of the batches, by reading.

**Symptom.** None was observed. A batch's fault comes up to the parking time after a point, so a write that the engine defers for less is stored by then.

**Cause.** Only the scenarios, one sample for each action, and the crashes that are repeated as a loss of power ran alone. Those cover every point of the plain workflow, but not those of timers, signals, children, branches and longer workflows.

**Fix.** In those workflows too, the crash of the owner with a restart at once runs alone at each point. A pause or a partition in a batch can still come late, but it loses no deferred write that this crash keeps.

**Test.** `BatchKeyTest.shouldRunOneCrashAtEachPointOfAnotherWorkflowAlone`. No variant has such a defect.

**Cost.** One process start for each such point. It adds no experiment.
