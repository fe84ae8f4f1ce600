# A later shard's outage at a run's start ignored `outageTimeout`

**Found by** an independent test of the core under faults.

**How it showed.** With two witnesses of the second shard down, a run stayed in `controls` for 7 minutes instead of 10 s, and its `abortCause` did not name the witness.

**Cause.** The controls wait for a canary through every shard. A lane does not count canaries in its delay, since its other records avoid such a shard.

**Fix.** The gateway reports that wait as a delay of the witness. Counting every canary was rejected: it would abort a run that can go on until its seal.

**Test.** `GatewaySealTest.shouldNeitherDeclareCanariesNorPrepareWithoutQuorum`.
