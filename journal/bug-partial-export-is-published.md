# ERASE-5: a verdict was published from a partial export

**Found by** an independent test of the lab at 0.5.0.

**How it showed.** The active coordinator and the second shard failed in the stage `publishing`. The standby had no copy of the evidence, exported what the first shard held, and published `runner_blocked`.
The rerun passed, since the engine repeated a step only once. The shard came back 40 s later with the duplicate intact.

**Cause.** `StreamReader` knew whether all replicas lacked a batch or one was silent, and `ShardClient.extendStream` dropped that result. So each caller took a timeout for a loss:

| Caller | Made of a timeout |
|---|---|
| `RunExecution.exportEvidence` | A bundle with defective streams, and a verdict |
| `RunJudge.judgeTask` | `BLOCKED`, without a judgment |
| `TaskCalls.callWitness`, in an aborted run | No seals after one `outageTimeout`. So a team could cancel a failure away during an outage |
| `BundleStore.restoreStreams` | "Lost", and 410 once a loss was accepted |
| `EarlierEvidence` | A partial bundle of a run that spanned an upgrade |

**Fix.** The export throws `ShardUnavailableException`, and only `exportAvailable` and the prefetch leave out what is unreachable. `WitnessWait` repeats fences and exports for 10 times `outageTimeout` in all, in aborted runs too.
That also gives the bound that was missing: a run used to wait for ever for the fence of a shard that never returned. A local run still gives up after one timeout, since nobody restarts its witnesses.

The wait is a total and not a timeout of each outage. A reset needs a call that is known to have reached every shard, and a cached export succeeds without reaching any.

**Tests.** `WitnessSocketTest.shouldNotReportAnUnreachableStreamAsLost`, `WitnessWaitTest`, `ShardOutageTest`.

**Cost.** None without an outage. A cancellation during a shard's outage can take ten minutes instead of one.
