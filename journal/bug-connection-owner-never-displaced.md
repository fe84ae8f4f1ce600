# No fixed sequence displaced the owner of a connection

**Found by** an independent test with an engine that releases a workflow without a fence after a 503.

**Symptom.** It failed under a lease, and passed all of `thorough` under `ownership: connection`.

**Cause.** The sequences displaced an owner only by a pause or a partition, which end no connection.

**Fix.** Under that ownership they reset the owner's connections while it waits at its gate, as the scenarios do.

**Options that failed.** The first version also reset the owner at its effect. That does not hold the owner, so it continued instead of a successor, and those three sequences were removed.
One of them failed `session-lock`, which is labelled correct. It never notices that its session is gone, began step 3 within the remaining lease, and lost that step to a successor.
The variant was wrong: a displaced owner may start no other step, and the reset had told it so. It now watches its session (`SessionClaimerTest`).

**Test.** `EnumeratorTest.shouldDisplaceOwnerOfAConnectionByAReset`. The tester's case now fails.

**Cost.** About 12 more experiments for such an engine.

A tester's PostgreSQL engine with advisory locks and no fence had been only `blocked` under `quick`. The same build now fails on seed 1, by three repeats in `restart-after-takeover`.
