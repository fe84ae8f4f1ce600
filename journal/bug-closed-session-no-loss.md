# Closed connections that were no loss under connection ownership

**Found by** two independent tests of engines with `ownership: connection`. Both engines were correct, and both were `blocked`.

| Case | Cause | Fix |
|---|---|---|
| The store writes an error and closes an idle session | Any data just before a close made it "orderly" | Only a prompt reply does, or the reply to a connection's only request |
| The host's driver times out in a partition or after a pause, and closes the connection | Closes by the host had no record | `ConnectionClosedByHost`. It is a loss only if the connection predates a pause or partition of a whole `takeoverTimeout`, and closes in it or just after. One hold gives one loss |

**What failed.** The first fix counted every close after an unrequested message. A second reader showed an engine whose unrelated stream ended each second, and so excused every repeat. Such a close is now marked
`afterMessage`, and counts only during a long pause or partition. The record of a host's own close also restarted the quiet window at first.

**Open.** The silent close of an idle connection still counts although the connection may own nothing, as in 0.3.0: `knownIssueSilentCloseOfAnUnrelatedConnectionExcusesARepeat`. Taking closes that recur under no fault for noise
is the fix left to try.

**Rejected.** Counting every close would excuse any repeat of an engine that opens a connection for each request.

**Tests.** `LinkMonitorTest`, and `ExperimentLossesTest` with a host that closes its connection undisturbed, which still fails. **Cost:** one record for each long-lived connection that a host closes.
