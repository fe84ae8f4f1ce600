# Retries during an outage of the witness were blamed on the engine

**Found by** a review of the code.

**How it showed.** While the witness has no majority, a correct engine retries every attempt, on new connections. Once those exceeded `isolation.connections`, the run was `blocked` as `limit-exceeded`, and was not rerun.

**Cause.** The judge takes a limit as independent of the lab's stalls.

**Fix.** If a traffic limit is exceeded while records have waited for `barrierTimeout`, the gateway first records `HarnessFailed`. The other limits stay as they are, since a build that exceeds them can cause the stall itself.

**Test.** `GatewayLimitTest.shouldBlameTheLabForALimitThatIsExceededWhileTheWitnessStalls`. **Cost:** a flood that coincides with such an outage is rerun.
