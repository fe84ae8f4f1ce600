# An engine whose ack timeout never expired passed

**Found by** a reading of the journal and the manual (J18, D16). The Redis template with a real timeout of 60 s and a declared one of 1 s passed `quick` under 0.3.0.

**Cause.** The withheld ack ended at the experiment's timeout, or as soon as the workflow was complete, by closing the connection. The engine then took its path for a closed connection.

**Fix.** A completion ends the hold only after a retry. If the sender has neither closed, retried nor continued when the hold times out, later than `ackTimeout` and `redeliveryHorizon`, the run is `blocked` as
`ack-timeout-not-observed`. The same build now gets that. At first the hold could end before that time, as a review showed, so it now lasts at least that long.

**Derived ids.** Cells reuse workflow ids, so they run equal steps independently. If every logical id has one pair of ids in all cells and on different hosts, the run is `blocked` as `execution-id-reused`
(`ExecutionIdTest.shouldBlockIdsThatAreEqualInEveryCell`). That also blocks an id with a run number that never advances in the run; the contract asks for a random one.

**Open.** A `takeoverTimeout`
that is declared too low lets shorter faults explain a repeat, but an engine that repeats then behaves exactly like one with that lease.

**Ids derived from the step token** differ between cells, so they hid the repeats of ungated steps. Only an `at-most-once` engine never runs a gated step twice. For those, step 0 was given one token in every deployment, and equal ids under it gave `execution-id-reused`. A real engine with token-derived ids went from `pass` to `blocked`,
and the correct variant still passed. But the gateway promises to refuse another deployment's token, so the change was undone. While each token runs once, a hash of it cannot be told from a random id.

Two options were not tried. One token for two workflows of a deployment can break a correct engine that uses it as a unique key. Searching the id for the token misses a hash, and needs the token in the evidence.

**Fix.** Under `at-most-once` every step is now gated, and the added gates answer at once. A second run of the body is then a second gate entry, whatever its ids, and gives `execution-id-reused`.
A Redis engine with salted hashes of the token as ids, which ran an ungated step twice, went from `pass` to `blocked`. The same engine without those defects passes, as do the `at-most-once` variant and `correct-start-marker`.
An engine with such ids that repeats nothing passes, which is true.

**Tests.** `WithholdAckTest`, `ManifestContradictionTest` and `WorkflowFactoryTest`.

**Cost.** An engine that never reads its ack and keeps the connection open makes these experiments last for `recoveryDeadline`. Each step of an `at-most-once` engine makes one more request and record;
that was not measured at full size.
