# Two misses that the contract cannot reach (J5, J20)

**Found by** the trial of release pairs (release-pairs.md).

**DBOS 1.1.0-m6.** Its recovery adopts a workflow that the process started in the millisecond of its launch. A host may get no request before it is healthy, and no HTTP round trip fits into
that millisecond. A request before readiness would break the contract, and find no listener. The release still passes.

**An adapter that does not drain.** It exits on SIGTERM, so the engine's own drain never runs. From outside, that is the same as `correct-crash-only`, which must pass. `check` warns of it.

Nothing was changed for either.
