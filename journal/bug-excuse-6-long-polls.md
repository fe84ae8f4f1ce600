# EXCUSE-6, DOC-19 and DOC-30: any long poll counted as a late grant

**Found** by the test of the clients (EXCUSE-6), by reading [late grants](late-grants.md) (DOC-19), and by the simulator (DOC-30).

**Symptom.** A queue with a poll of 1 s ran a step twice after one takeover, and was only `blocked`. A correct prefetcher could fail if the store delayed one poll's reply.
An abandoned step was `blocked` because its host kept a watch open while it ran the next step.

**Cause.** `late-renewal` let a poll's grant expire before a lease had passed since that poll began. It measured the owner's lateness from that expiry, and so accepted a poll that had ended long before.
To convict BullMQ 6.7.16 nevertheless, it denied every second loss to a poll. An abandonment was bounded only by the next step's effect.

**Fix.** The expiry is at least a lease after the poll's start, and lateness counts from the reply. A late start needs a poll whose reply named the workflow, which the proxy now records even without a silence.
Such a reply also permits the doubt for a second loss, if no other execution followed it at once. A step that never entered its gate cannot have enqueued the next, so that step's gate entry bounds its abandonment.

**Tests.** `ClaimBoundTest`, `ClaimBoundsTest`, and seed 5035816 in `LeaseSimulationTest`. `LeaseExpiryRuleTest` expected a doubt for a successor 1 s after the poll began, with a lease of 2 s; it now has both sides of the new bound.
EXCUSE-6's history is inferred from its description. `effectively-once-polled-double-requeue` fails and `effectively-once-polled` passes, but 0.5.0 fails the first too.

**What remains.** A poll of a whole lease that ends just before the owner starts still leaves a doubt. A prefetcher that omits `claimsAhead`, and whose grants name no workflow, fails if such a reply is late.

**Cost.** No experiment, and at most 8 more records for each workflow and process.
