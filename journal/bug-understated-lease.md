# STAGE-2: holds followed the declared lower bound of the lease

**Found by** an independent test of the verdicts, with `low_takeover_timeout.py`.

**Symptom.** An engine whose renewals end after a store error passed, because it declared a true but low 1 s for a lease of 6.5 s.

**Cause.** Every hold "for longer than a lease", and the observation of a live owner after a fault, lasted for a multiple of `takeoverTimeout`.
The traces hold a gate only for that long too, so a renewal that comes less often was never a point.

**Fix.** `RequiredHolds` makes them last until a successor appears or `recoveryDeadline` has passed, and `HoldPremise` checks that in the records. So does the long timer.
The new action `reject-next-request` gives one error to the owner's next request, within half of `recoveryDeadline`, and the drop of the next requests waits as long.

**Test.** `PremiseTest`, `RejectRequestsTest.shouldRejectOneRenewalThatComesLongAfterTheDeclaredLease`, and the variants `effectively-once-heartbeats-end-on-error` and `effectively-once-slow-heartbeats-end`, each with a correct twin.

**Cost.** One more experiment, and longer waits, which [premises.md](premises.md) measures.
