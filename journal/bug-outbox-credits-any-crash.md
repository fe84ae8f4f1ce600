# An outbox credited a rerun to any crashed process (D18)

**Found by** a reading of the manual.

**Cause.** An ungated delivery could be credited to an earlier incarnation, or with relays to any host, even one whose links had never carried the workflow's id. The missing bound was taken for an early one.

**Fix.** If the controls show ids, such a process proves nothing, and the repeat is undetermined.

**No fix is possible** for a process that had the workflow. One that saved the delivery and crashed, and one that crashed just before the body and whose restart runs it without a claim, send the same bytes at the same times.

**Test.** `ClaimBoundTest.shouldCreditADeliveryOnlyToACrashedProcessThatKnewTheWorkflow`. **Cost:** none.
