# A write on a pooled connection that a fault had closed failed a correct engine

**Found by** an independent tester, with `quick`. The engine was the PostgreSQL template with a pool that checks nothing at checkout. A service crash closed its idle connections. Seconds later a completion write failed on one,
the lease expired, and the repeat was `unjustified-repeat`, even in a workflow without a fault.

**Cause.** A break was dated at its close, and left doubt only for the stall threshold. A host meets a closed connection at its next checkout, which has no bound.

**Fix.** The proxy records the host's first write to such a connection. Each one after the execution began leaves doubt for one repeat.

**Rejected.** A doubt for each closed connection, without a bound in time: no host could fail after its first service crash.
The first version also counted a write after a service's idle timeout. A broken engine that never reconnects for its completion write was then blocked, and no longer failed.

**Tests.** `ExperimentLossesTest.shouldDoubtARepeatAfterAWriteOnAClosedConnection` and `shouldDoubtOneRepeatForEachWriteOnAClosedConnection`, `LinkMonitorTest.shouldRecordTheFirstLateWriteToAClosedConnection`
and `InterceptionTest.shouldObserveTheNextWriteToAnIdleConnectionThatWasReset`. The tester's engine is blocked, and the finding names the write.

**What failed.** At first a write just after the ack proved a loss. A second tester's broken engine ran a committed step again when a later notification failed, and passed. Requiring the workflow's id in the write blocked
that engine and passed the correct one, but a notification can carry the id too.

A kernel refuses writes after a reset, so idle connections got end of file from the harness instead. That is undone: a subscriber never writes, so an engine that mishandles its socket error passed.

**Cost.** Both engines are blocked: `knownIssueCompletionWriteOnAClosedConnectionBlocksACorrectEngine`. A record of the workflow's answered requests since the ack could separate them, and was not tried.

## A write that never reaches the proxy

A driver that reads the close at once fails a later request without writing, and a kernel refuses a write after a reset. The template with a pool of 3 failed so in the experiments that reset a host's connections, and in later ones on their cells.

**Fix.** The proxy records each idle connection that is closed, and the new connection that replaces it. Until then, one that a fault closed leaves doubt for one repeat of each step that the process sends.
A replacement must outlive its first reply, or a poll that connects for each request would replace everything. A claim link carries no such write, and a dropped message's connection was not idle. A peer's exit now counts as a fault, also for a write that is seen.

**What failed.** At first a failed renewal counted only if the host reconnected during the step. A pool of 10 that discards its connections lost a lease before it was empty, and still failed. Two stale connections now suffice, since a lease has at least two renewals.

**Rejected, by reading.** Status requests and renewals name the workflow after the ack, so an answered request does not show that the completion write arrived. Restarting a cell's hosts after each such fault would end their late duplicates.
One doubt for each connection across all steps needs a matching over the whole run, whereas steps are judged independently.

| Engine (model-labelled), seed 1, with the scenarios and the resets and slow steps of 2-step workflows | Before | After |
|---|---|---|
| Correct; a pool of 3 that discards | `fail` | `blocked` \* |
| Correct; a pool of 10 that discards | `fail` \* | `blocked` |
| Correct; a pool of 10 that reconnects at the next checkout | Not run | `blocked` \* |
| Correct; a pool of 3 that reconnects at once | Not run | `runner_blocked`, on saturated cores \* |
| No renewals, with a pool of 10; no completion write after a slow step, with a pool of 3 | Not run | `fail`; `fail` |

Starred runs had the first rule for renewals.

**Tests.** `ExperimentLossesTest.shouldDoubtAnUnseenWrite*` and the five that follow, and `LinkMonitorTest.shouldReplaceABusyConnectionBeforeAnIdleOne` and the two that follow.

**Cost.** Two records for each such connection. A pool that validates its connections and stays smaller leaves the same records, so a defect of that process is undetermined until it exits, and must fail on another.
The simulator has no pools, so it does not measure that.

**Open.** A new connection of another pool to the same service is taken for the replacement: `LinkMonitorTest.knownIssueGrowthOfAnotherPoolDiscardsAStaleConnection`. No real engine has shown it.
