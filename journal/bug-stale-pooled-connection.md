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

**Open.** A driver that reads the close at once, and later fails a request without writing, leaves no record. Neither does a write after a reset, by a service or by an experiment. Both have the records of an engine that drops its completion write, and fail.
