# A second signed verdict after a restore (J30, D37)

**Found by** a reading of the journal and the manual, where it was a documented limit.

**How it showed.** One coordinator is down while a run finishes. The shard is restored, and only that coordinator is started. It aborts the run, and signs
`runner_blocked` as a second verdict.

**Cause.** One node's answer was enough, both to store a receipt and to conclude that none exists.

**Fix.** `ReceiptQuorum`: each receipt must be on every coordinator, or on one and another node. If the registry can have been restored, every coordinator must answer. A restore stops every member, so it is ruled out if one
has been running since the run was queued. The same rule covers the marker of a run's start, so a restored run does not execute again while the nodes that know it are down.

| Earlier rule | What failed |
|---|---|
| Always all coordinators, or a majority of the other nodes | With two machines that each hold an agent and a coordinator, the loss of the first stopped every verdict |
| That, only for a run older than the coordinator's process | A verdict signed during an outage was on no quorum. After a restore, the other nodes signed a second |
| Two members that are older than the run | An independent test restarted one witness, and then lost a machine with another and a coordinator, which stopped the lab. It would also have covered a rollback of two disks while the third lags |
| One coordinator to store, and all to answer | After an upgrade, the loss of one coordinator stopped the earlier runs |

The first two asked when the coordinator had started. It is the registry's start that says whether anything can be lost.

**Tests.** `LabRollbackTest.shouldSignNoSecondVerdictWhileEveryNodeWithTheReceiptIsDown` and `shouldSignNoVerdictWhoseReceiptOnlyOneOfTwoCoordinatorsWouldHold`, `ReceiptQuorumTest`.

**Cost.** No single node's loss delays a run. Runs wait if one of several coordinators is the only holder that is up. After a restart of the whole first shard, the runs queued before also wait while a coordinator
is down. The survivors cannot tell that from a restore after which it holds the only receipts. The run's `problem` names the nodes.

That wait ends once every node has been up together after the restart. The coordinator then compares each unfinished run with all of them, and records that in the registry, where it stands for
the submission. A later restore restarts every member, so it invalidates that record (`RollbackDetectorTest.shouldSurviveTheLossOfAMachineOnceEveryNodeWasHeardAfterTheRestart`). The two remaining waits are `ReceiptQuorumTest.knownIssue*`.

**What remains.** If the signing coordinator's disk was restored or erased too, and the other holders are down or restored, the lab's reachable state equals one
in which no verdict was signed. Waiting for every node would let one dead agent stop the lab, and a restore of all nodes defeats that too
(`RollbackDetectorTest.knownIssueRollbackOfEveryNodeGoesUndetected`). `--accept-loss` also cannot bring back files that no disk holds.

## A coordinator whose clock is ahead

**Found by** a reading of the code. The rule compared the time of the submission or the check, on one coordinator's clock, with the members' start on another's. With the first clock an hour ahead, a restored member
seemed older than the run, and the other coordinator signed a second verdict.

No clock is used now. Each member's process has a random id, and the registry holds, for each run, the ids that were seen before its submission or its last check. A restore is ruled out only while one of those responds.
The tests are `LabRollbackTest.shouldSignNoSecondVerdictOfARunThatWasQueuedOnAClockThatIsAhead` and `RollbackDetectorTest.shouldRuleOutARestoreOfANewRunOnlyWhileAMemberProcessSurvives`.
A submission costs one more registry write, and three calls of at most 500 ms.

## The mark of a start on an erased disk

The same reading found that only receipts were copied again, so each replaced disk left one holder of a running run's `.started` fewer. The comparison of every 30 s now copies that mark too
(`RollbackDetectorTest.shouldCopyAStartToANodeThatLacksIt`).

## A signer that is only down

**Found by** an independent test of the operator's tools. Every node but the signing coordinator was restored from one snapshot, or erased. Before the signer was started, the standby signed `runner_blocked` for a run that had a signed `fail`.

"All nodes but one" assumed that those had kept their receipts. If the registry can have been restored, every coordinator must now respond (`ReceiptQuorumTest`).
The cost is that one absent coordinator delays the earlier runs after a restart of the whole shard, until every node has been up together or it is removed from the config.
A rolling restart delays none: a member that starts while a checked one runs is added to the check (`RollbackDetectorTest.shouldNeedNoOtherCoordinatorAfterARollingRestartOfTheMembers`).

After `--accept-loss`, that `fail` was only a warning, so a pass could make the build `certified`. It now counts as a failure of the build (`TeamRunsTest.shouldNotCertifyBuildWhoseFailureARestoreHasReplaced`).
