# The loss of a cell agent's installed build is blamed on the engine

**Found by** an independent test of the lab under faults, in 2 of 2 runs.

**Symptom.** The installed build was deleted from a running agent that holds only cells. A correct engine got a signed `blocked`, and no rerun.

**Open.** No fix was tried, and it has no test.
