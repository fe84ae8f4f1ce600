# A lost archive held an agent for ever, and was not listed

**Found by** an independent test of the operator's tools.

**How it showed.** Two disks of the first shard were restored, and the third had a current registry but not yet the newest archives. A running run waited for its schedule without end, even after `cancel`.
A finished run's download got 503, and `lab recover` exited 0.

**Cause.** Nothing compared the registry with the first shard's own files, and a missing archive counted as an outage.

**Fix.** A missing schedule is drawn again, and used if its digest matches. If another version drew it, `cancel` ends the run. `EvidenceMonitor` also checks the archives of judged runs and the first shard's streams.
`--accept-loss` adds a warning, after which a download gets 410. The digests stay in the record, so a disk that turns up later brings the files back.

**Tests.** `EvidenceMonitorTest.shouldListArchivesThatNoWitnessHoldsUntilTheLossIsAccepted`, `LabRollbackTest.shouldJudgeARunWhoseWitnessesHaveMovedAndLostItsSchedule`.

**Cost.** A lab with one shard now also stores the stream sizes, and checks them every 30 s. A lost build is counted as under-replicated until it is uploaded again or expires.
