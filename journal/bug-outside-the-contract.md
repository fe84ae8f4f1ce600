# Misses at the edge of the contract (J5, J20, J23)

**Found by** the trial of release pairs (release-pairs.md), and a review of the journal.

## A recovery at start-up adopts new work (J5)

A host that had only just become ready got a workflow only by chance, from the checks between experiments. A required sequence now crashes every host before the submission, which is retried every 200 ms, and then keeps the step running.
It failed a blind base engine that was given a scan 0.8 s after each restart, and so did those checks.
Test: `EnumeratorTest.shouldRequireSequenceWhosePointsEveryCorrectEngineReaches`. Cost: one experiment.

**DBOS 1.1.0-m6 repeated no step, even when its bug was forced.** Its recovery adopts the pending workflows that were created up to the time of its launch. That sequence ran on the unchanged adapter,
whose first workflow came 0.5 s or more after the launch. A wrapper around each restarted host then added faults, in one run each:

| Added faults | What DBOS did | Outcome |
|---|---|---|
| The recovery's query is held for 3 s | No step ran twice | `pass` |
| The clock also steps back by 3 s, so the new workflow seems older than the launch | It adopted the running workflow, but began no second execution: it keeps a set of those that are active | `pass` |
| The reply to the adoption is also held until the first execution has ended | It ran the workflow's method a second time, as in the public report. That read both steps' checkpoints, and ran neither | `pass` |

The report counts executions of the workflow's method, outside any step. The contract judges the effects of steps, so `pass` was right in each run.

## An adapter that does not drain (J20)

It exits on SIGTERM, so the engine's own drain never runs. From outside, that is the same as `correct-crash-only`, which must pass. But the certificate counted the stops and did not say that they had tested no drain.
If every host that was stopped at a gate exited there, `coverage.experiments.drainUntested` is now set, and the certificate excludes the drain.
Tests: `ExperimentJudgeTest.shouldReportAnUntestedDrainIfTheStoppedHostExitedAtItsGate`, `ExclusionsTest`.

**No fix is possible.** `drain-without-renewal` fails at a stop at its gate. With a handler that exits on SIGTERM, it and the correct `base-queue` both pass, with the same counts and `drainUntested`:
the defective code never runs. Test: `ExperimentJudgeTest.knownIssueRunPassesWithAnUntestedDrain`.

## Lost ticks (J23)

The contract lets an engine skip a missed tick, and a schedule has no status. An engine that loses a tick and one that skips it both leave no record of it, so no rule can separate them. Nothing was changed.
