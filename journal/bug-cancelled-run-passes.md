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

## Its verdict counted no effect

**Found by** the audit's round `cancellations`, in both runs that it cancelled in `judging`. The signed verdict had 0 effects, 0 attempts and no scenario, but the evidence had 1,700 effects.
`verify` said that the lab had not judged the evidence.

**Cause.** The replacement was built like the verdict of an abandoned judgment, from the plan alone.

**Fix.** It keeps the counts and the coverage of the pass that it replaces. `verify` judges the evidence again, and rejects such a verdict over evidence that does not pass.
Exempting the verdict in the audit was rejected: every acknowledged attempt must be in the counts.

**Tests.** `CoordinatorTakeoverTest.shouldNotPassRunThatIsCancelledAfterItsSeal` and `RunVerifierTest.shouldRejectCancellationThatHidesAFailure`. The audit's `check_effect_counts` and
`check_scenario_counts` fired before the fix, and not after it.
