# A purge could not free full disks

**Found by** an independent test of the operator's tools.

**How it showed.** With 240 MiB free on the first shard, `lab purge` failed after deleting the evidence, the logs stayed, and `fetch` said that both were purged.

**Cause.** The purge stores the reports without their logs before the large archive can be deleted. A node refuses every upload below 256 MiB.

**Fix.** That upload may use the reserve down to 8 MiB. `fetch` says that the logs remain if it has just downloaded them. Deleting the large archive
first was rejected: a crash would lose the reports.

**Test.** `ArchiveStoreTest.shouldAcceptOnlyAReplacementOnNearlyFullDisks`; the tester's script now frees 97 MiB. **Cost:** none, except that a disk with less than 8 MiB still needs space from elsewhere.
