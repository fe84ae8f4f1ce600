# Time in the store's queue proved a step timeout (J13)

**Found by** reading the journal.

**Cause.** The judge assumed the earliest claim also for a proof. A step that had been queued for `stepTimeout` and was then claimed twice looked like one that had timed out in a prefetch buffer.

**Fix.** For a proof, an undisturbed owner's timeout runs from *S* before its first record, or from when its host last began to name the workflow, if that is earlier. The proxy now records a
naming again after a silence of *S*, up to 8 times. A prefetcher is silent from its claim to its start, and still passes. A fresh naming may be a status request, so the other case is undetermined and does not fail.

**Rejected.** Recording only replies that name a workflow unasked: a host that claims by id at the submission has none.

**Tests.** `ClaimBoundTest.shouldNotCountTimeInTheStoresQueueTowardTheStepTimeout` and `ClaimBoundsTest`.

**Cost.** Up to 8 more records for each workflow and host. A correct engine with `stepTimeout` is blocked if noise alone delayed its start, or if it prefetches for that long over TLS. Of simulated correct
histories, 5.0% are blocked instead of 4.7%.
