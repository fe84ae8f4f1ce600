# A claim after the reported completion is undetermined

**Found by** an independent test with engines made from the Redis template.

**Symptom.** A delayed checkpoint reset a complete workflow, and the same host claimed a step again 4 s after the completion. The run was `blocked`, and should fail.

**Cause, by reading.** `LossMatcher.mayBeLast` allows the last execution `recoveryDeadline` of idle time, although its host's links named the workflow anew just before it.

**Open.** No fix was tried, and it has no test.
