# A repeat on an agent that holds only cells blocked a correct engine, or was forgotten

**Found by** the audit, with seed 502: a correct engine repeated a step after its cell's agent had stalled for 4.1 s, and the run was `runner_blocked`. A reading of the manual's history found the opposite mistake:
on a dropped agent, every repeat of an unfinished experiment and every lost effect was discarded, so a recorded violation could end in a pass.

**Cause.** A stall is noise, because it can be that of one thread while the proxy still forwards renewals. And a hold is recorded at its release, which the judge answered by trusting nothing in an unfinished experiment.

**Fix.** A repeat there is discarded only after a loss that the records prove, and each repeat needs its own:

- The agent recorded a stall, and its gapless records show nothing at all, from any thread or cell, for `takeoverTimeout` of it. Every link passes through that process, so every lease ended. The classifier must still find the repeat possible.
- On a dropped agent, a message or ack had been held for at least the stall threshold, and its release is not on record.

Any other repeat on a dropped agent denies a pass, and so does another violation that is older than twice `redeliveryHorizon`. What presence alone proves still fails.

A review found two holes in the first version. A pause after an experiment's end discarded the repeat although that attempt still counted, and a released ack counted as held. Both are closed, each with a case that failed before.

**Not chosen.** Discarding every undetermined repeat once its experiment has landed elsewhere: a stall of a quarter of a lease would then hide a rare defect. Failing an unjustified repeat of a dropped agent:
a stall of its host is recorded only when it ends, so the record may be lost.

**Tests.** `DroppedAgentTest`, with twins for a shorter stall, a stall with records in it, a second repeat, a released or short hold, and `exactly-once`. One of its cases expected a pass for an unexcused repeat, and now expects `runner_blocked`.
Two real runs of the correct `effectively-once` variant, whose cell-only agent was paused five and ten times for 4.1 s and then killed, passed. Faults explained all their repeats, so only
scripted histories have reached the new rule. The audit's seed 502 was not run again.

**Cost.** As with any loss, a defect that coincides with such a pause or hold passes unless it recurs. A correct engine is `runner_blocked` if its agent dies between a repeat and the record of another excuse, or stalls for less than a lease beside a repeat.

## Losing the agent at every repeat

To measure that cost, the cells of 12 passing real runs were cut just after each attempt of a step that had been repeated, and judged as those of a dropped agent. Of 1,371 cuts, 3 blocked the run. Each had a crash and then a withheld
ack, and the crash's `AckAnomaly` was counted as the release of the later hold. Holds and releases are now matched in order, and those runs have no such cut (`DroppedAgentTest.shouldNotTakeAnEarlierAnomalyForTheReleaseOfAWithheldAck`).

## Failing a repeat whose excuses would be on record

An unjustified repeat was `runner_blocked` however long its agent had outlived it. It now fails once `RecordedExcuses` finds that nothing can be missing:

- Every experiment that began before it has ended, which releases and records each hold.
- Each possible executor has exited, or has run a later workflow to completion. Either ends a stall, and so records it.
- The agent's records continue for the stall threshold after that, with no gap and no `HarnessFailed`.
- No executor waited for a service meanwhile. That can have been a long poll, which only the quiet window would have shown.

`DroppedAgentTest.shouldFailUnjustifiedRepeatOnceEveryExcuseWouldBeOnRecord` omits each condition in turn. A real engine that repeated steps only on the cell-only agent, which was killed 15 s later, failed. Recording every stall while it lasts would be simpler, but would add records to each pause of each run.

What remains has the same records for a correct and a broken engine. One host stalls and loses its lease, the other keeps it, and the agent dies before the stall ends.
`DroppedAgentTest.knownIssueUnjustifiedRepeatJustBeforeTheLossOfItsAgentDoesNotFail` builds both histories, and asserts that their verdicts differ with the agent and that their records are equal without it.

## A disk stall that had no record yet

**Found by** a review. The disk's probe sleeps for half of the stall threshold and then waits for all of it, so a stall gets its first record up to 1.5 thresholds after it began. `RecordedExcuses` required only one,
and so could fail a repeat that the stall would have left undetermined. The agent must now outlive the repeat by two thresholds.
`DroppedAgentTest.shouldFailUnjustifiedRepeatOnlyOnceADiskStallWouldBeOnRecord` failed before. The gap was at most 0.5 s, and was not staged on real programs. **Cost:** a broken engine whose agent is lost in that time is rerun.
