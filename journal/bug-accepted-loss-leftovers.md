# What an accepted loss left behind

**Found by** an independent test of the operator's tools (the first two), and a reading of the receipts (L4).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cancelled run's engine kept running on an agent that the lab showed as idle | The restore lowered the epoch, so the agent refused the release | The release of a run in a final state carries `ANY_EPOCH`, which is neither checked nor stored | `AgentServerTest.shouldReleaseFinalRunWithoutCheckingOrRaisingItsEpoch` |
| A `pass` had `cancelRequested` | The lost submission was restored as cancelled, and the verdict kept that flag | The verdict clears the lab's own cancellation, and the team's is restored last | `RollbackDetectorTest.shouldRestoreOnlyTheTeamsCancellationOfAPublishedRunThatTheBackupLacks` |
| A restore undid a purge without a signal, and offered evidence that other shards had deleted | A purge had no receipt | It has one, and `lab recover` lists it | `RollbackDetectorTest.shouldListAndRestoreALostPurge` |

Storing the highest epoch at the release was rejected: after a later restore, every coordinator would end its epoch on the agent's refusal.

**Cost.** A lost purge now stops the lab like any lost write. After `--accept-loss`, repeat `lab purge` to free the restored space. `lab recover` has the new kind `purged`.
