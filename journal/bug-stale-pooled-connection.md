# A write on a pooled connection that a fault had closed failed a correct engine

**Found by** an independent tester, with `quick`. The engine was the PostgreSQL template with a pool that checks nothing at checkout. A service crash closed its idle connections. Seconds later a completion write failed on one,
the lease expired, and the repeat was `unjustified-repeat`, even in a workflow without a fault.

**Cause.** A break was dated at its close, and left doubt only for the stall threshold. A host meets a closed connection at its next checkout, which has no bound.

**Fix.** The proxy records the host's first write to such a connection. It proves a loss if it is in the time of the completion write. Any other write after the execution began leaves doubt.
A kernel refuses writes after a reset, so the reset of all of a host's connections gives the idle ones end of file, and resets them when the host writes.

**Rejected.** A doubt for each closed connection, without a bound in time: no host could fail after its first service crash.
The first version also counted a write after a service's idle timeout. A broken engine that never reconnects for its completion write was then blocked, and no longer failed.

**Tests.** `ExperimentLossesTest.shouldExplainARepeatByACompletionWriteOnAClosedConnection` and `shouldExplainOneRepeatByEachWriteOnAClosedConnection`, `LinkMonitorTest.shouldRecordTheFirstLateWriteToAClosedConnection`
and `InterceptionTest.shouldObserveTheNextWriteToAnIdleConnectionThatWasReset`. The tester's engine passes.

**Cost.** A defect that coincides with such a write passes or is blocked. An engine that loses its lease through failed renewals on such connections is blocked.

**Open.** A driver that reads the close at once, and later fails a request without writing, leaves no record. Neither does a write after a service's own reset. Both have the records of an engine that drops its completion write, and fail.
