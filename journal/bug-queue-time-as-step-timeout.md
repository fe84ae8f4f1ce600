# Time in the store's queue proved a step timeout (J13)

**Found by** reading the journal.

**Cause.** The judge assumed the earliest claim also for a proof. A step that had been queued for `stepTimeout` and was then claimed twice looked like one that had timed out in a prefetch buffer.

**Partial fix.** For a proof, an undisturbed owner's timeout runs from *S* before its first record, or from its host's first message that named the workflow once the step was claimable, if that is earlier. The proxy now records a
naming again after a silence of *S*, up to 8 times. Without such a message the repeat is undetermined.

**Still open.** The submission or a status request is taken for that message. Using the last message instead was landed and withdrawn: it blocked a correct prefetcher whose worker reads the status, which
leaves the same records. `ClaimBoundTest.knownIssueAnEarlyMessageIsTakenForTheClaimOfAQueuedStep` expects the failure.

**No fix is possible.** In `TwinTest`, seed 181184, a mutant starts a queued step twice. Its correct twin had prefetched the step with its first message, and repeats it because `stepTimeout` has ended. Their records are equal.

**Rejected.** Recording only replies that name a workflow unasked: a host that claims by id at the submission has none. Discounting the messages of the harness's own requests has the same flaw: an insert that claims and one that only queues look alike.

**Tests.** `ClaimBoundTest.shouldNotCountTimeInTheStoresQueueTowardTheStepTimeout` and `ClaimBoundsTest`.

**Cost.** Up to 8 more records for each workflow and host. A correct engine with `stepTimeout` is blocked if noise alone delayed its start, or if it prefetches for that long over TLS. Of simulated correct
histories, 5.0% are blocked instead of 4.7%.
