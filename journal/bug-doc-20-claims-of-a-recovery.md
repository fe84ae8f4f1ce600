# DOC-20, DOC-21 and CORE-5: findings that blamed the wrong thing

**Found** by reading the journal (DOC-20, DOC-21), and by a test of the core (CORE-5). None of the first two was seen in a run.

| Id | Symptom and cause | Fix | Test |
|---|---|---|---|
| DOC-20 | The races prove which request claims a step that nobody had. A recovery may claim by another request and send that one later. Its hold was dated as a claim, so a displaced owner failed | The repeat is undetermined if an execution or a fault came between the submission and the hold | `HeldClaimTest` |
| DOC-21 | A host lease that claims do not renew ends sooner than its length after a claim. The manifest is wrong, but the finding did not say so | A takeover less than `takeoverTimeout` into a hold names that setting, and what to declare | `ClaimBoundTest` |
| CORE-5 | Only repeats were searched for an omitted setting | An abandoned step names it too. Its reason stays `undetermined-loss`, since four classes take `undeclared-setting` for a repeat | `StepTriggerTest` |

For DOC-20, a pass would have missed a takeover that the store grants after the completion, which leaves the same records. Held messages of a batch begin together, so they count as a cause of a recovery only after half a lease.

**Cost.** No experiment.
