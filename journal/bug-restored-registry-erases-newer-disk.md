# A restored registry erased the newer disk (N4, L4)

**Found by** an independent test of backup and restore.

**How it showed.** Restore the first shard, start every node, run `lab recover`, and put one newer disk back, as the manual says. The run was
still lost, and its id was no longer in any Raft file of the newer disk. Reproduced at 0.3.0 with the tester's script.

**Cause.** The restored members elect a leader, so their log ends in a later term. Raft then truncates the newer disk's log, although its entries
were committed. Both branches can also use one term, and then hold different entries at one term and index, which Raft never notices.

**Fix.** A starting member compares all three logs before it joins (`LogHistory`, `LogComparison`).

- A history names the leader process of each entry. Ratis already stores a random client id in it. Snapshots now end with the history.
- Each entry's call id holds the leader's commit index, so a disk proves what was committed without another fsync.
- A branch without a write of its own is renamed to `superseded-TIME/`, and its members catch up. Running members are asked to reload first.
- If both branches have writes, nothing is chosen: the majority continues, the other witness reports `registry-diverged` with its files unchanged,
  and `lab recover` says how to choose.
- If Raft is about to truncate a write that no log proves committed, the member copies its storage first. That covers the last second of a
  disk. The operator must then put that copy in place.
- An entry of 0.3.0 has no commit index, and counts as committed. At first it counted as uncommitted, and an independent test lost four verdicts of such a disk
  to that copy (`LogHistoryTest`; the tester's script now gets them back). If a member stopped for the upgrade with an uncommitted write that a later leader had replaced,
  it can now be `registry-diverged`, or that write can take effect.

An independent test of the fix found that a restored lab could write by itself: a coordinator with an empty disk expired a build before the agent with the receipts had started, so the newer disk
needed the operator's choice. No build now expires in an epoch until every node's receipts have been compared, or `buildRetention` has passed (`RollbackDetectorTest.shouldHaveAPendingComparisonWhileANodeIsDown`).
A run that the restored lab resumes in that interval still writes.

**Options rejected, by reasoning.**

- Reordering the manual: only `lab recover` on the started lab tells the operator that a newer disk is needed.
- Terms from the wall clock: they make terms unique, but the restored branch then always wins.
- Merging the two states by key: a run's record and its verdict could come from different branches.
- Ratis's commit index records: they double the fsyncs. A command that confirms each write would do the same for writes.
- Always preferring the longer log: a restored lab that ran for a day has more renewals than the newer disk.

**Tests.** `RegistryRestoreTest` (all three cases failed with the comparison disabled), `LogComparisonTest`, and
`LabRollbackTest.shouldServeTheRunOfANewerDiskThatReturnsAfterTheRestoredShardHasRun`. The tester's script now returns the certificate unchanged.

**Cost.** A start scans the log after the snapshot, three times, and makes two more calls. A snapshot grows by about 120 bytes for each election; earlier
snapshots load as before. A leader that crashes during a write may leave a copy of its storage. Members of 0.3.0 and 0.4.0 cannot be mixed.
A write that the restored registry refused still counts as a write, so that case needs the operator.

## A coordinator that runs through the restore

**Found by** an independent test, as a lead. With a submission pending while the shard was restored, the newer disk was `registry-diverged`.

**Cause.** The coordinator retries a command for `outageTimeout`. The submission's writes reached the restored members before a renewal had ended the epoch.

**Fix.** Every reply holds the lease, and only a restore makes it older. `CommandSender` then sends no further write or renewal of that epoch. After all members were unreachable, a write first reads the lease.
Guarding only the retried command would not do: a submission reads before it writes, and others wait behind it. Raft and the formats are unchanged.

**Tests.** `LabRollbackTest.shouldUseANewerDiskAlthoughASubmissionWasPendingDuringTheRestore`, which failed before, and `CommandSenderTest`.

**Cost.** One more read before a write after an outage of the whole shard. A new epoch that finds no lost receipt still writes.

## A newer disk with a snapshot of 0.3.0

**Found by** an independent test of the operator's tools. That one disk overwrote a restored registry that had since published a verdict, instead of becoming `registry-diverged`.

**Cause.** Such a snapshot has no history, and only a later term contradicted it. A shorter branch with a lower term counted as its prefix.

**Fix.** A history records the first entry that has a commit index. No snapshot of 0.3.0 can hold one, so such an entry within its range is a conflict (`LogHistoryTest`).

**Cost.** One optional field in a snapshot. A branch that 0.3.0 itself wrote after a restore still cannot be told from a prefix of such a snapshot.
