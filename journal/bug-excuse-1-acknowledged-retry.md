# EXCUSE-1: a failed attempt excused a rerun after the ack of its retry

**Found** by an independent test of the verdicts.

**Symptom.** An owner got a 503, retried, read the ack, and ran the body again. The run passed, with an avoidable repeat.

**Cause.** `FailedAttemptRule` offered each failure as a loss, and never looked at the execution's later attempts.

**Fix.** The rule ignores every failure before the owner's last attempt that preceded the successor and did not fail itself. In a proof, an attempt has failed only by a closed
connection or a whole `ackTimeout`. In the search for a doubt, any delay within the stall threshold of it suffices. So noise can only turn this failure into `blocked`.

| Option | Why not |
|---|---|
| Take any attempt without an `AckAnomaly` for acknowledged | An attempt that a partition held is recorded on its release, and its ack looks prompt |
| Test the retry against the merged waits of the execution | A withheld ack is still outstanding when the retry is acknowledged, so it would cover that retry |
| Leave a doubt if another host runs the step | A queue that is told of the stale error gives the step to any host |

**Tests.** `FailedAttemptRuleTest`, and the mutant `STALE_ATTEMPT_ERROR`. `effectively-once-stale-error` passes 0.5.0 and now fails. `effectively-once-rerun-after-close`, which does not retry, passes both.
DBOS, db-scheduler and pg-boss pass replays of a closed connection, a dropped ack, a refusal beside a successor, and exhausted retries.

**Cost.** No experiment. One of 5,165 correct simulated histories is now blocked: its real cause was a stall, and the failed attempt had excused it by chance.
That is seed 8767, for which `shouldDoNoWorseOnTheDefaultSeeds` allowed 261 blocked histories instead of 260. The bound is 260 again, since a freeze of an agent now explains one history.
