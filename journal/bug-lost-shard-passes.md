# ERASE-3: a shard that had lost a duplicate gave a pass

**Found by** an independent test of the operator's tools at 0.5.0.

**How it showed.** The status showed a duplicate. The operator then restored the second shard, or replaced two of its disks. The run passed, `verify` accepted it, and `lab recover` listed nothing.

**Cause.** A fence seals a stream at the first gap, because no later batch can have been acknowledged. That holds only while the shard has lost nothing. The stream looked like that of a crashed agent, so the task was repeated.
The export then found its own copy longer than the seal, and started again from nothing.

## How to know of the loss

| Option | Why not |
|---|---|
| Batches beyond the gap | Pipelined batches leave those without any loss, and a restore after the writer's end leaves none |
| Doubt whenever two replicas have restarted | Every power loss of a lab would cost all its runs |
| The coordinator's prefetched copy | It lags, stops in the quiet window, may hold batches that were never acknowledged, and ends with its process |
| Counts in the registry | They are restored with the first shard, and cost a write each second for each run |
| **The writer's own counts** | Chosen |

`CommitLedger` on the agent counts each stream's acknowledged batches until the run is released, and writes them to a file twice a second. Each reply to the coordinator carries the changes. So the counts survive the agent
(on the coordinator), the coordinator (on the agent) and a stop of the whole lab (on the agent's disk). A stream that is recovered short of its count gets a seal that no export matches, which the judge already treats as damage.
Counts of a task that the registry lacks show a restore of the first shard, and abort the run.

The file is not fsynced, since that would delay a witness on the same disk. A file that is seconds old still shows the restore of any older backup.

## Where to keep a violation

The finding alone cannot give a `fail`, since `verify` judges the evidence again, and the absence of an excuse needs every record up to the watermark. So the task's streams are copied.
The archive store is on the first shard, which may be the one that is lost, so the copy goes to every coordinator. The status shows the violation only afterwards.

**Tests.** `TaskExporterTest`, `CommitLedgerTest`, and in `LabRollbackTest`, `shouldFailARunWhoseViolationWasShownBeforeTheWholeLabWasRestored` and `shouldNotPassARunThatWasRunningAtTheTimeOfTheBackup`.
The last replaces a test that expected such a run to pass.

**Cost.** About 110 bytes in a reply for each stream that has changed. A correct engine's run that spans a restore is now rerun. A failing run has one compressed copy of one task on each coordinator until it finishes.
