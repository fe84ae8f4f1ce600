# A second signed verdict after a restore (J30, D37)

**Found by** a reading of the journal and the manual, where it was a documented limit.

**How it showed.** One coordinator is down while a run finishes. The shard is restored, and only that coordinator is started. It aborts the run, and signs
`runner_blocked` as a second verdict.

**Cause.** One node's answer was enough, both to store a receipt and to conclude that none exists.

**Fix.** `ReceiptQuorum`: before a publication and before a signature, the nodes that answered must be all coordinators, or a majority of the nodes outside the
first shard that includes a coordinator. Any two such sets intersect. The first form keeps `lab up` and a lab with most agents down working, which is why
[a plain majority](registry-rollback.md) had been rejected.

**Tests.** `LabRollbackTest.shouldSignNoSecondVerdictWhileEveryNodeWithTheReceiptIsDown`, `ReceiptQuorumTest`.

**Cost.** While a coordinator is down and so are half of the nodes outside the first shard, verdicts wait. The run's `problem` names the nodes.

**What remains.** If the disks of the nodes that answer were restored or erased too, and the others are down, the lab's reachable state equals a state
in which no verdict was ever signed. No rule can tell them apart without waiting for every node, and a restore of all nodes defeats that too.
`RollbackDetectorTest.knownIssueRollbackOfEveryNodeGoesUndetected` shows it. `--accept-loss` also cannot bring back files that no disk holds.
