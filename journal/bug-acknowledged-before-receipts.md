# A change was acknowledged before its receipts were written

**Found by** a reading of the code.

**How it showed.** Right after the response to a submission or a cancellation, the nodes' disks held no receipt of it. A loss of the coordinator then, and a restore of the first shard, would undo it unnoticed.

**Cause.** Only a task that runs every 200 ms copied those receipts.

**Fix.** The response waits until a coordinator and another node hold the receipt, or every node that responds has answered. A purge waits likewise before it deletes anything.
Waiting for every node was rejected, since one hung disk would add 5 s to each request. Requiring two nodes would keep a lone coordinator from accepting or cancelling runs.

**Test.** `LabRollbackTest.shouldStoreReceiptsBeforeAcknowledgingAndRepeatALostPurge`.

**Cost.** Two calls and an fsync in each such request. If no node can store the receipt, the response is 503 although the registry has the change.

## A finished run

The same task copied the receipt that a run has finished, so a client could see that state, and a restore could then take the reports back unnoticed.
Every response that shows a finished run, or serves its files, now waits for that receipt, once in an epoch. Waiting in the run's worker would not do: the registry's write comes first, and a successor has no worker for the run.
A receipt that a node held at the start of the epoch is not awaited, so a list of old runs makes no calls. The test is `LabRollbackTest.shouldShowAFinishedRunOnlyOnceANodeHoldsThatReceipt`.
