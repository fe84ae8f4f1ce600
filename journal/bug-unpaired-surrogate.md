# An unpaired surrogate in an idempotency key

**Found by** an independent test of the lab's fixes.

**Symptom.** The comparison with the registry ended a healthy epoch, and the same request then queued a second run.

**Cause.** UTF-8 cannot store half a surrogate pair, so the coordinator's record differed from the registry's.

**Fix.** Such a key is refused, and the coordinator compares its records as UTF-8 stores them.

**Tests.** `SubmissionServiceTest` and `RollbackDetectorTest`. The real case was not run again.
