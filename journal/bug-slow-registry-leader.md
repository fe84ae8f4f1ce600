# One slow disk stopped the lab (N10)

**Found by** an independent test of the core under faults.

**How it showed.** With 2 s for each fsync on the registry's leader, 89 of 120 API requests failed, and every node reported health.

**Cause.** Ratis commits nothing before the leader's own fsync, and its heartbeats go on, so it stays the leader. The client gave up an attempt after 750 ms,
and each retry appended the command again. No health state covered a slow disk.

**Fix.**

- `LeaderLag`: a leader stops sending once both followers have had an entry for 1 s, and for twice their own latency, that it has not flushed. They then elect one of themselves.
- `CommandSender` keeps one attempt open for each member while it polls the others, and backs off as the call ages.
- A member whose writes take over a second for 3 s makes its witness `disk-slow`.

**Options rejected, by reasoning.** Ratis's transfer of leadership writes to the slow disk, which may hang. An absolute limit would depose every leader when all
disks are slow. Priorities need a change of the group's configuration.

**Tests.** `RegistryFaultTest.shouldReplaceLeaderWhoseDiskHangsAndReportItsState`, `CommandSenderTest.shouldNotRepeatCommandWhileTheLeaderMayStillCommitIt`,
`LeaderLagTest`. With the tester's script, 0 of 43 requests failed, the epoch stayed 1 and the run passed.

**Cost.** One fsync of over a second on the leader alone causes an election. No run is admitted while two witnesses of the first shard are `disk-slow`.
A connection that silently drops packets is replaced after 6 s instead of 1.5 s. The other shards' disks are not timed.
