# Misses at the edge of the contract (J5, J20, J23)

**Found by** the trial of release pairs (release-pairs.md), and a review of the journal.

## A recovery at start-up adopts new work (J5)

A host that had only just become ready got a workflow only by chance, from the checks between experiments. A required sequence now crashes every host before the submission, which is retried every 200 ms, and then keeps the step running.
It failed a blind base engine that was given a scan 0.8 s after each restart, and so did those checks.
Test: `EnumeratorTest.shouldRequireSequenceWhosePointsEveryCorrectEngineReaches`. Cost: one experiment.

**Open.** DBOS 1.1.0-m6 adopts only a workflow that was started in the millisecond of its launch. Its adapter listens only after `launch()` has returned, so no request can arrive in time, and that build does not repeat a step.
The bug needs application code that starts a workflow in the same process. The release was not run again.

## An adapter that does not drain (J20)

It exits on SIGTERM, so the engine's own drain never runs. From outside, that is the same as `correct-crash-only`, which must pass. But the certificate counted the stops and did not say that they had tested no drain.
If every host that was stopped at a gate exited there, `coverage.experiments.drainUntested` is now set, and the certificate excludes the drain.
Tests: `ExperimentJudgeTest.shouldReportAnUntestedDrainIfTheStoppedHostExitedAtItsGate`, `ExclusionsTest`.

## Lost ticks (J23)

The contract lets an engine skip a missed tick, and a schedule has no status. An engine that loses a tick and one that skips it both leave no record of it, so no rule can separate them. Nothing was changed.
