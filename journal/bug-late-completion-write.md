# A correct engine failed when two short stalls delayed its completion write

**Found by** the simulator, in 1 of 25,984 correct histories.

**Cause.** A delay counted as one of the completion write only if it began within *S* of the attempt. An ack and a stall that are each just too short for a record can put the write later.

**Fix.** The doubt extends by another *S* if the host was waiting for a slow ack at the time, which shows that the gateway was slow. Extending it always would have blocked three duplicates that the tests require to fail.

**Test.** `StoreLinkRulesTest.shouldAllowACompletionWriteToFollowAnUnrecordedAckAndStall`. **Cost:** 3 of 1,966 simulated violations moved to `blocked` with this and one other change.
