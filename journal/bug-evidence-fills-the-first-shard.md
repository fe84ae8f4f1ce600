# Evidence filled the first shard, and no purge could free it

**Found by** an independent test of the operator's tools, with disks of 330 MiB.

**How it showed.** One accepted run wrote evidence up to the last byte. The registry, on the same disks, could then record nothing, not even a purge.

**Cause.** Archives leave 256 MiB free, but evidence left nothing.

**Fix.** A replica refuses a write that would leave less than 64 MiB. Fences and tombstones are empty files, and still succeed. The archives' 256 MiB would abort runs that fit today.

**Test.** `FileDiskTest`.

**Cost.** One `statvfs` for each write.

## The verdict of such a run

It waited for 256 MiB of free space, and could itself be purged only afterwards. Results may now use all but 24 MiB (`ArchiveStoreTest.shouldAcceptAResultInTheSpaceThatEvidenceLeaves`).

An aborted run's archive includes its streams, since a second export might differ. If that exceeds 40 MiB after compression, the verdict still waits for space (`ArchiveStoreTest.knownIssue*`).
Publishing without the archive, or deleting the streams first, would risk a verdict whose evidence is on one coordinator's disk alone.
