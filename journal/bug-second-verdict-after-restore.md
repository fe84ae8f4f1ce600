# A second signed verdict after a restore (J30, D37)

**Found by** a reading of the journal and the manual, where it was a documented limit.

**How it showed.** One coordinator is down while a run finishes. The shard is restored, and only that coordinator is started. It aborts the run, and signs
`runner_blocked` as a second verdict.

**Cause.** One node's answer was enough, both to store a receipt and to conclude that none exists.

**Fix.** `ReceiptQuorum`: each receipt must be on a coordinator, and if the registry can have been restored, every coordinator must answer. A restore stops every member, so it is ruled out if one
has been running since the run was queued. The same rule covers the marker of a run's start, so a restored run does not execute again while the nodes that know it are down.

| Earlier rule | What failed |
|---|---|
| Always all coordinators, or a majority of the other nodes | With two machines that each hold an agent and a coordinator, the loss of the first stopped every verdict |
| That, only for a run older than the coordinator's process | A verdict signed during an outage was on no quorum. After a restore, the other nodes signed a second |
| Two members that are older than the run | An independent test restarted one witness, and then lost a machine with another and a coordinator, which stopped the lab. It would also have covered a rollback of two disks while the third lags |

The first two asked when the coordinator had started. It is the registry's start that says whether anything can be lost.

**Tests.** `LabRollbackTest.shouldSignNoSecondVerdictWhileEveryNodeWithTheReceiptIsDown` and `shouldSignNoSecondVerdictIfTheFirstWasSignedDuringAnOutage`, `ReceiptQuorumTest`.

**Cost.** Once all running witnesses of the first shard have restarted, as in an upgrade, the runs queued before need every coordinator. They wait, on their agents, until a missing one returns or
is removed from the config. The run's `problem` names it.

**What remains.** If the signing coordinator's disk was restored or erased too, and the other holders are down or restored, the lab's reachable state equals one
in which no verdict was signed. Waiting for every node would let one dead agent stop the lab, and a restore of all nodes defeats that too
(`RollbackDetectorTest.knownIssueRollbackOfEveryNodeGoesUndetected`). `--accept-loss` also cannot bring back files that no disk holds.
