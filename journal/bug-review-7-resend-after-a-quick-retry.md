# REVIEW-7: a resend unsettled a step whose first attempt had failed

**Found by** a second reader of the judge's changes, by reading. Scripted histories confirmed it, for a refusal and for a closed connection.

**How it showed.** An attempt failed, and its retry was acknowledged 50 ms later. The owner crashed after 6 s, and its successor resent the delivery and ran the step again. The run passed.

**Cause.** `Ownership` doubted an attempt's ack if any disturbance was near it, and the failure of the previous attempt is one.

**Fix.** The failure of an earlier attempt no longer counts, as in `FailedAttemptRule`.

**Test.** `ResendSettlementTest.shouldKeepAStepSettledOnceARetryHadItsAckAtOnce`. There is no variant. **Cost.** None.
