# A sharded engine was blocked by chance

**Found by** a tester, with a correct engine whose hosts each store the workflows that hash to them.

**Symptom.** `partition-recovery` was `recovery-not-observed` in one run, and met in another.

**Cause.** No host can take over from the one that stores the workflow. Host 0 got every first dispatch, and cells reuse workflow ids, so all partitions could hit such an owner.
A copy of the engine that shards by ranges of ids showed it at once.

**Fix.** If the crash, pause or full partition at the first gate times out without a successor, although the manifest declares one, the cell runs that scenario up to five more times.
Each has a new workflow, and dispatches to the next host first. The copy now passes. The judge is unchanged.

| Option | Why not |
|---|---|
| Count a completion after the healing as a recovery | It passes an engine whose owner no partition displaces, so that its fencing is untested |
| Choose the first host by the cell's number | A defect of one host would show only in some runs of a seed |

**Test.** `TakeoverAttemptsTest`.

**Limit.** With a hash, all six owners store their workflow in one of 729 series. An engine that runs steps only where it stores them has no takeover, and must omit `takeoverTimeout`.

**Cost.** An engine that declares a takeover and never makes one waits five more times for `recoveryDeadline` before it is blocked.
