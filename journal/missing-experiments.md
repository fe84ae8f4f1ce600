# Defects that no experiment reached

| Defect | Experiment | Variant and result, in one run |
|---|---|---|
| A start checks for the workflow and then creates it | Each request before the first effect is held, while another host gets a submission | `check-then-create` fails, and its twin passes |
| An engine remembers only its last workflows | Each agent submits its 16 oldest workflows again after the load | `bounded-history` fails |
| An engine never replaces host 0 | Each round of scenarios begins with another host | `irreplaceable-host` fails |
| Branches run one by one, the later first | Both must wait at their gates together | `reversed-branches` is blocked |
| A host requeues a step after a reset, and runs it too | A dropped message, and then a slow step | `requeue-and-run` fails, and its twin passes |

## Decisions

**The second submission goes to another host.** If the held host ran the step, its hold could explain the repeat. The trace does not say which requests belong to the submission, so all before the first effect are held.

**Owners rotate by plan.** Repeating a scenario that waited in vain costs an ordinary engine nothing, but makes the experiments depend on outcomes, so `TakeoverAttempts` is gone.
Three rounds of every scenario would triple those of `quick`. Only the scenarios that await a successor get three, which about doubles them; `certification` has 12 rounds anyway.
With `peer-links` the full partition gets six, which keeps the chance that all owners store their own workflow at 1 in 729.
A contended workflow is still submitted to host 0, because an engine may store it where it was submitted.

**The drop is followed by a slow step.** The drop alone gave `blocked` on a busy machine: the owner's completion write took 150 ms, which is a doubt. An owner that is still at its gate has no such write.

## What went wrong

Holding both branches also held the sibling during the slow step, so `sibling-replanned` passed. The sibling's gate now opens as soon as both have arrived.
