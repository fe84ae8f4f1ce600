# A purge and a restore lost reports, or brought logs back

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| A reading of the code | After `--accept-loss` of a lost purge, the run's logs were served again | Only the flag of the purge was restored | Accepting repeats the deletion of the streams and logs |
| An independent test of the operator's tools | A restored lab purged a run. After a switch to a `registry-diverged` disk, that run's certificate was gone for good | The restored lab deleted the archive with logs from the diverged disk too, whose registry knew no other | A witness deletes no archive while it is diverged, or before it has joined. The accepted purge then builds the archive without logs again |

A witness that has not joined still deletes if its disk is full, since it could otherwise never join.
Finishing every purge in the background was rejected: an earlier version's purge may not have verified a copy of the logs.

**Tests.** `LabRollbackTest.shouldStoreReceiptsBeforeAcknowledgingAndRepeatALostPurge`, `ArchiveStoreTest.shouldKeepAPurgedArchiveUntilTheReplicaAllowsDeletions`, `WitnessDaemonTest`.

**Cost.** If the repeated deletion fails, the recovery goes on, and the coordinator's log asks for another `lab purge`.
