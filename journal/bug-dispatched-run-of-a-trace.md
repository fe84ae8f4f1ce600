# One stall blocked a sampled run

**Problem.** The trace of the plain workflow ends with one dispatched run, which tells whether a dispatched claim sends other requests than a production claim.
That run has an injection, so the judge took it for an attempt at an optional experiment, and noise must not prevent those. Under a sample, a filter or a budget that experiment
need not be planned. Then no work item stood for it, and it got no second attempt.

**How it showed.** In the audit's round `coordinators`, seed 5867, the agent stalled for 0.6 s in that run. A correct engine was `runner_blocked`:
"landed in none of its 1 attempts". The count gave it away, since a planned experiment gets six. The lab's rerun passed.

| Option | Result |
|---|---|
| Repeat the dispatched run after noise | A stall is recorded when it ends, so a late record would still block the run |
| Require no undisturbed attempt of any unplanned experiment | Wider than the defect, and three tests of the judge say otherwise |
| Exempt only this experiment, and only while it is not planned | Chosen. Its findings still count |

With the fix, the evidence of the blocked run judges to `pass`. A disturbed dispatched run can still make `dispatchDiffers` wrong, which changes a note and no outcome.

**Wrong guess.** The summary said "too many attempts", and the lab had 4 cores, so it first looked like starvation.
