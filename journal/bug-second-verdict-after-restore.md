# A second signed verdict after a restore (J30, D37)

**Found by** a reading of the journal and the manual, where it was a documented limit.

**How it showed.** One coordinator is down while a run finishes. The shard is restored, and only that coordinator is started. It aborts the run, and signs
`runner_blocked` as a second verdict.

**Cause.** One node's answer was enough, both to store a receipt and to conclude that none exists.

**Fix.** `ReceiptQuorum`: before a publication and before a signature, the nodes that answered must be all coordinators, or a majority of the nodes outside the
first shard that includes a coordinator. Any two such sets intersect. The first form keeps `lab up` and a lab with most agents down working, which is why
[a plain majority](registry-rollback.md) had been rejected.

**The first version caused a regression**, which an independent test of the fix found: with two machines that each hold an agent and a coordinator, the loss of the first stopped
every verdict. The quorum is now required only for a run that is older than the active coordinator's process. A coordinator that has run since the submission was sent any earlier receipt itself.

**Tests.** `LabRollbackTest.shouldSignNoSecondVerdictWhileEveryNodeWithTheReceiptIsDown`, `ReceiptQuorumTest`.

**Cost.** While a coordinator is down and so are half of the nodes outside the first shard, the runs that are older than the active coordinator's process wait. The run's `problem` names the nodes.

**What remains.** Keeping verdicts available gives up the strict intersection. A second verdict is still possible if the first was signed while no quorum was up, and after the restore only other nodes are up, or if the only coordinator
that is up was running but unreachable during the first. Closing that would stop the lab on the loss of one machine.

If the disks of the nodes that answer were restored or erased too, and the others are down, the lab's reachable state equals a state
in which no verdict was ever signed. No rule can tell them apart without waiting for every node, and a restore of all nodes defeats that too.
`RollbackDetectorTest.knownIssueRollbackOfEveryNodeGoesUndetected` shows it. `--accept-loss` also cannot bring back files that no disk holds.
