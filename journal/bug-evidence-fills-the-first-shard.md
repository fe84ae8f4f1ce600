# Evidence filled the first shard, and no purge could free it

**Found by** an independent test of the operator's tools, with disks of 330 MiB.

**How it showed.** One accepted run wrote evidence up to the last byte. The registry, on the same disks, could then record nothing, not even a purge.

**Cause.** Archives leave 256 MiB free, but evidence left nothing.

**Fix.** A replica refuses a write that would leave less than 64 MiB. Fences and tombstones are empty files, and still succeed. The archives' 256 MiB would abort runs that fit today.

**Test.** `FileDiskTest`.

**Cost.** One `statvfs` for each write.

## The verdict of such a run

It waited for 256 MiB of free space, and could itself be purged only afterwards. Results may now use all but 24 MiB (`ArchiveStoreTest.shouldAcceptAResultInTheSpaceThatEvidenceLeaves`).

Until 0.5.0, an aborted run's archive included its streams, since a second export might differ. If that exceeded 40 MiB after compression, the verdict waited for space.

| Option | Result |
|---|---|
| Publish without the archive, or delete the streams first | Rejected: the verdict's evidence would be on one coordinator's disk alone |
| Reserve as much as the open streams hold | Rejected by reasoning: the first shard also archives the other shards' streams, whose sizes it does not know, and a fence would release the reserve just before it is needed |
| Leave a fenced stream on the witness if a majority holds all of it | Not enough: on full disks the last batches reach only one replica, and repair cannot copy them |
| Archive only the bytes after those that a majority holds | Chosen. They are the unacknowledged batches, about 1 MiB for each stream at most, so the fixed reserve suffices for a few dozen streams in flight |

The logs were the second large part. They follow the verdict, but a run cannot be purged before it is finished, so waiting could last for ever. If a majority refuses them for lack of space, the reports are stored alone, with a warning.

**Tests.** `BundleStoreTest.shouldStoreAnAbortedRunWhoseEvidenceHasFilledTheDisks` and `ArchiveStoreTest.shouldStoreTheReportsWithoutLogsThatDoNotFit`, on real replicas with a stated amount of free space. No whole lab was filled again.
