# An outbox's messages became required points of a retry

**Found by** a tester's reading of the traces.

**Symptom.** A correct Redis engine relays its outbox asynchronously. Its `ZREM outbox` for step 0 was a required point in the trace of step 1's failed body, in two of two runs. It follows the failure only by timing,
so six attempts could miss it and block the engine. No such block was seen. The same race could put the retry's own request before the first effect, where it is no point.

**Cause.** A message's point counts the effects so far, and the body failed without regard to them.

**Fix.** In that trace, and in its experiments at messages, `Setup` holds the gate until a settle time after the earlier effect. The hold ends after the heartbeat time, for an engine that sends later.
`ZREM outbox` is no longer a point of that trace, and the engine passes. The plain workflow still faults it, and still has a body that fails at once.

| Option | Why not |
|---|---|
| Make those points optional | The trace would still vary under one seed |
| The precondition of a settled step | Its hold can outlast a `stepTimeout`, and it changes the experiments' ids |

**Test.** `InterpreterTest.shouldFailABodyOnlyAfterTheOutboxHasSentOrAHeartbeatTimeHasPassed`.

**Cost.** About a settle time in each such experiment.
