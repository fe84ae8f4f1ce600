# Injected outages used up a cell's restarts

**Found by** an independent test with engines written from the manual.

**Symptom.** A correct host exits when it loses its database. With one seed, it was `blocked` with 3 cells and passed with 16.

**Cause.** The limit of 20 restarts applied to the whole life of a cell, which serves any number of experiments.

**Fix.** `SupervisedCell` resets the count before each job. A host that keeps exiting within one job, or in the main deployment, still reaches the limit.

**Test.** `SupervisorTest.shouldCountOnlyExitsSinceTheLastReset`. It does not cover the call in `SupervisedCell`, which takes minutes of outages to show.
