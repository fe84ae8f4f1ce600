# EXCUSE-2: the crash of a member excused a lease that it did not hold

**Found** with a model of a public bug report.

**Symptom.** Member 1 pushed a step, and its host renewed through member 0. Member 1 crashed, and another host ran the step while the first still did. The run passed.

**Cause.** `MemberServed` had no direction, so a finished call made its member "serving" for ever, and the crash of a serving member permits a successor at once.

**Fix.** The record says whether the member pushed. Under a lease, `MemberFactFilter` drops the fault of a replaceable member if none of the owner's requests or calls failed,
except for the part that can have lost the step's result. [Losses](../docs/losses.md#a-member-that-pushed-the-step) has the conditions.

| Option | Result |
|---|---|
| Drop every member that only pushed | Not built. An isolated leader accepts renewals that nobody else sees, and a paused one can hold the response that carries the result |
| Treat the crash as a hold | Not built. A successor after 1.2 s of 1.5 s would be `blocked` at best |
| Drop only such a member's crash (first version) | The scripted history failed, but the real engine passed: its host had reported the *previous* step to that member |
| Count any request that fails while the member is down | Narrowed by reading: a status request after the repeat would have excused it |
| Take a push alone for proof that the owner renews elsewhere (second version) | A test of the fix (VERDICT-5) failed a correct engine whose member renews the lease. The owner must now be seen at another member while it has the step |
| Apply it to every replicated service | Not built. The failover of a store can lose a claim without failing a request |

**Tests.** `MemberFaultTest`, and the mutant `ORPHANS_REQUEUED`. `pushing-requeued-orphans` passes 0.5.0, and now fails on 3 of 3 seeds. `pushing-lease` passes on 3 of 3.

**What remains.** If the owner has an idle connection to the crashed member, the repeat is `blocked` as `stale-pool`. The variants therefore keep no pool.

**Cost.** No experiment, and at most one more record for each workflow, host and member.
