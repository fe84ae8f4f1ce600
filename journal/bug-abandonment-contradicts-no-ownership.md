# A false `ownership: connection` passed under at-most-once

**Found by** an independent test of verdicts. A lease engine declared `at-most-once` and `ownership: connection`, and passed `quick` with no test of a displaced owner.

**Cause.** `OwnershipKindChecker` looked only for a successor's gate entry, and such an engine's successor abandons the step instead.

**Fix.** An abandonment that is reported before the pause is released counts as a takeover. A later one does not, since the resumed owner may have made it.

**Test.** `OwnershipKindTest.shouldNameALeaseIfAStepWasAbandonedBeforeItsPausedOwnerResumed`. **Cost:** none.
