# FAIL-1 and DOC-5: each checker had its own list of disturbances

**Found** by an independent test of the verdicts (FAIL-1), and by the review of batches (DOC-5).

**Symptom.** A correct transactional outbox failed as `endless-redelivery` while the harness rejected its "mark delivered" write.
In a batch, a sibling's refusals could hide an understated `redeliveryHorizon`.

**Cause.** Facts come from five indexes. `ResendAnalysis` read one of them for endless resends and two for late ones, and `HostActivity`
read one. Store errors were added later, as a new index, and reached none of them. A slow store and a clock skew were missing too.

**Fix.** `Disturbances` is the only list, and a new kind of fact is in it unless it is excluded. A resend also does not count if anything disturbed its
sender since the previous attempt, since an engine may write the mark at any time in between. An error of the store itself is noise unless it named the workflow.
`SiblingRule` denies coverage to a batched experiment whose silence only a sibling permits, so it runs again alone.

| Option | Why not |
|---|---|
| An exhaustive `switch` over the kinds | It catches a new kind, but the bug was a new index. The default, that a kind disturbs, needs no switch |
| Counting a stale pool | That fact never ends, so after one reset no resend could fail |
| Letting one store error excuse a second gate entry under one `executionId` | It cannot delay a gate's response, and would hide a repeat. `ExecutionIdChecker` ignores it |

**Tests.** `DisturbancesTest` fails if an index is missing from the list, or if a checker reads one itself. `RedeliveryTest` and `BatchJudgeTest` have the histories.
The variant `outbox-relay` passes and `outbox-relay-ignored-mark` fails, under the same errors.

**Cost.** No new experiment. A batched one runs again only after a silence beyond the horizon and its slack.
