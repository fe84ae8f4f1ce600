# One seed gave different experiments (J8)

**Found by** the timing of 0.4.0 ([cost-of-fixes.md](cost-of-fixes.md)).

**Symptom.** The reference engine had 1,213 or 1,229 required experiments under `thorough` and seed 1. The traces differed in one of five runs that traced and did little else.

| Cause | Fix | Tests |
|---|---|---|
| The trace of a failed body ended at the next gate entry. Only sometimes did a renewal fall into that short backoff in all three runs, and it then added 16 experiments. A short timer and a wait for a signal have the same window | Those traces go on until that gate opens, after the heartbeat time, so a renewal is always a point | `PointExtractorTest.shouldKeepHeartbeatWhetherOrNotItFallsIntoTheWait`, `InterpreterTest.shouldHoldTracedGateAfterAWaitPastAHeartbeat` |
| Two branches left their gates together, so the second commit came before or after the first effect. That varied the optional experiments | A trace holds the second branch for twice as long | `InterpreterTest.shouldOpenTracedBranchesAHeartbeatTimeApart` |
| By reading: a traced run counted although a stall had touched it, and a message that it lacked was no point | Such a run is repeated. A lab that keeps stalling gives `runner_blocked` | `TracedRunsTest` |

Five of five runs then had equal traces. The first window is as old as 0.3.0, so its three equal counts were probably chance; that version was not run again.

**Regression.** A tester found that a trace asks for the status after `recoveryDeadline` without an effect, and ignores all later messages. Under a short deadline the longer holds reached that, as a long timer already could.
Neither counts now: `InterpreterTest.shouldTraceMessagesAfterAWaitAndAHoldThatOutlastRecoveryDeadline`.

**Options that were rejected.** Dropping heartbeats from a wait would lose the faults during a backoff. Counting the effects of both branches as one would change what a stored experiment means.

**Cost.** About 40 more required experiments for an engine with retries, timers and signals, and a longer trace of each wait.

**Limit.** An engine's own randomness, or a task with a longer period than a gate's hold, can still vary a trace.
