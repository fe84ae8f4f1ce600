# An engine whose ack timeout never expired passed

**Found by** a reading of the journal and the manual (J18, D16). The Redis template with a real timeout of 60 s and a declared one of 1 s passed `quick` under 0.3.0.

**Cause.** The withheld ack ended at the experiment's timeout, or as soon as the workflow was complete, by closing the connection. The engine then took its path for a closed connection.

**Fix.** A completion ends the hold only after a retry. If the sender has neither closed, retried nor continued when the hold times out, later than `ackTimeout` and `redeliveryHorizon`, the run is `blocked` as
`ack-timeout-not-observed`. The same build now gets that. At first the hold could end before that time, as a second reader showed, so it now lasts at least that long.

**Derived ids.** Cells reuse workflow ids, so they run equal steps independently. If every logical id has one pair of ids in all cells and on different hosts, the run is `blocked` as `execution-id-reused`
(`ExecutionIdTest.shouldBlockIdsThatAreEqualInEveryCell`). That also blocks an id with a run number that never advances in the run; the contract asks for a random one.

**Ids derived from the step token.** Tokens differed between deployments, so a real `at-most-once` engine with such ids passed. Any other guarantee runs a gated step twice after a crash, which shows them.
Under `at-most-once`, step 0 now has one token in every deployment. Equal ids in all of its runs give `execution-id-reused`, unless they can be a host's counter, which repeats under other tokens too. The same engine is now `blocked`.
Searching the id for the token was rejected: it misses a hash, and blocks a token with a random suffix. The gateway cannot refuse that one token as another deployment's, so shared state shows at step 1.
An id that also contains the host, or whose `deliveryId` is random, is not found this way. A repeat on another host then shows as one.

**Inherent.** A `takeoverTimeout` that is declared too low lets shorter faults explain a repeat, but an engine that repeats then behaves exactly like one with that lease.

**Tests.** `WithholdAckTest`, `ManifestContradictionTest`, `ExecutionIdTest.shouldBlockIdsThatAreDerivedFromTheStepTokenButNotAHostsCounter`, `StepTokensTest` and `GatewayCellTest`.
**Cost:** an engine that never reads its ack and keeps the connection open makes these experiments last for `recoveryDeadline`.
