# A cancelled run got a signed pass

**Found by** an independent test of the lab's API. A cancellation in the stage `judging` got 200, and the certificate said `pass`.

**Cause.** A cancellation reached the verdict only through the evidence, as a `HarnessFailed` record, which a sealed agent ignores. Nothing ordered it against the publication.

**Fix.** The run's record in the registry names its evidence just before the verdict is stored. That write is the decision:

| The cancellation comes | Response | Result |
|---|---|---|
| Before it | 200 | A pass is replaced by a `runner_blocked` that names the cancellation. Any other verdict stands |
| Between it and the recorded verdict | 503 | The client repeats the request |
| After a pass | 409 | |
| After another verdict | 200 until the run has finished | No rerun |

Both are writes of one document under one epoch, so a successor reads the same order.

**Not chosen.** Refusing from the seal on needs a flag that is set before each attempt to seal and cleared when that fails, also by a successor. A mark in the bundle needs a new format.

**Tests.** `StoresTest.shouldRefuseCancellationOnceTheVerdictMayBePublished`, `shouldAcceptCancellationOfPublishedRunUnlessItPassed`, and `CoordinatorTakeoverTest.shouldNotPassRunThatIsCancelledAfterItsSeal`.
The audit allowed a pass after a cancellation in the second half of the quiet window, and now allows none.

**Cost.** None in speed or format.
