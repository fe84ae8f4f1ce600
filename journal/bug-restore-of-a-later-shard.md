# A restore of a later shard raised no alert (L4)

**Found by** a reading of the receipts.

**How it showed.** After a restore of all three disks of a shard other than the first, only a download of a later run's evidence failed. By then the operator may have discarded the newer disks. A shard that was removed from the config had the same effect.

**Cause.** Complete streams are not archives, and nothing compared the judged runs with the shards.

**Fix.** The registry keeps the sizes of those streams, and `EvidenceMonitor` compares them with the replicas every 30 s and at each `lab recover`. A run that lacks a byte, or a shard, is counted in
`effectcert_archives_under_replicated` and listed, until the disk or shard is back or the operator accepts the loss. A download names a shard that the config lacks.

**Not chosen.** Stopping the lab, as for the registry: no verdict is at risk. Refusing a config with fewer shards: a destroyed shard could then never be removed. Checking only that a stream exists: a backup in mid-run has the beginning of each.

**Test.** `LabRollbackTest.shouldReportTheEvidenceThatARestoreOfTheSecondShardLoses`.

**Cost.** With several shards, one registry write a run, and three small calls for each stored stream in each pass. A run of 0.3.0 or earlier has no sizes, so only its missing streams are found. `lab recover` has the new kind `evidence`.

## A restore during a run

**Found by** an independent test of the lab under faults. A run passed, and its evidence could never be downloaded. The coordinator had prefetched the range that the shard then lost, and left the complete stream out of the archive.

It now asks the shard for each complete stream, and archives one that the shard does not confirm. The verdict stands, since it was judged on complete, verified evidence. Exporting again would have discarded the only copy of acknowledged effects.
The test is `BundleStoreTest.shouldArchiveACompleteStreamThatTheShardLostAfterTheExport`, and the cost is one call for each stream before the publication.

## A fetch after an accepted loss

An independent test of the operator's tools found that `fetch` then delivered nothing. It now writes the reports and logs before it reports the loss (`LabRollbackTest`).

## Later findings

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `lab purge` refused what `fetch` had written, so the run's storage stayed in use | It required a copy of the evidence | If the lab answers 410 for the evidence and every witness responds, the signed reports and the logs suffice. A run that lost all files is purged by its id | `LabRollbackTest` |
| With one restored witness down, `lab recover` reported no loss and exited 0 | An undecided check was only logged | It is an error that names the run | `LabRollbackTest.shouldReportTheEvidenceThatARestoreOfTheSecondShardLoses` |
| By reading: after a retried publication, a loss could be missed or invented | The sizes were written once, but each attempt decides anew which streams it archives | Each attempt replaces them | `EvidenceMonitorTest` |
| A run was listed as lost although it downloads | Its sizes named a stream that its archive holds, as those of an older version's run do for a defective export | The archive is read before a run is first listed | `EvidenceMonitorTest` |

A failure of the archive or of the coordinator's disk no longer gives 410 for such a run, since a purge relies on that status. A purge deletes the run's surviving streams too, of which no copy can be fetched.

## Purged streams return

An independent test of the operator's tools restored a later shard after a purge. The run's streams were back on its disks, since the record of their deletion was only there, and `lab recover` listed nothing.
`PurgeMonitor` now looks for the streams of purged runs on the later shards, and deletes them once the registry confirms the purge. It does so once in each epoch and after each restart of such a witness,
when all of them respond, so the steady cost does not grow with the purged runs. The test is `LabRollbackTest.shouldDeletePurgedStreamsThatARestoreOfTheSecondShardBringsBack`.
