# Planning and judging batches of experiments

## Problem

The reference engine's certification took 201 s, of which 114 s were 3,484 experiments, at one processor second each. Most of that second is a process start, and polling while a lease
runs out. A prototype had shown that 16 workflows can share one crash at a thirteenth of the cost. Until now the judge relied on one thing that a batch ends: a cell ran one
experiment at a time, so every fault in its records was that experiment's own.

## Records

| Option | Result |
|---|---|
| Overlapping `ExperimentStarted` and `ExperimentEnded`, keyed by workflow | Rejected. Six readers take `ExperimentEnded` to mean that nothing is held any more, and each would have been wrong in silence |
| An envelope around each experiment's records, like `InCell` | Rejected. The codec has one envelope bit, and a fault that 16 experiments share fits in no envelope |
| A list of owners in each record of a fault | Rejected. It changes five record types, two of which the proxy writes without knowing the experiments |
| `BatchStarted`, one `ExperimentEnded`, a `batchIndex` in the records of an injection, and `ActionRecorded` | Chosen. `ActionRecorded` names a fault's record by a digest, since the recorder returns no record id |

The judge projects a batch onto each experiment, and gives the projection to the evaluator that it already had. Only the proof is stricter: it must be attributed to
the experiment or name its workflow, and a fault of a host must hit the host at the experiment's own point. A fault that is attributed to nobody is every experiment's sibling fault, so
a forgotten attribution costs time and never coverage.

## The sibling rule

"A repeat that only a sibling's fault explains gives no coverage."

| Option | Result |
|---|---|
| Any repeat beside any sibling's fault on the same host runs alone | Rejected. Parking a workflow at a message is a hold, so nearly every batch has such a fault |
| Look at the records that the finding cites | Rejected after reading. A loss cites only the first record of its cause, and a finding keeps 12 |
| Judge the workflow again without the records of the siblings' faults | Chosen. It needs no knowledge of the rules, and so stays right when they change |

Removing a fault's own records is not enough. The judge also derives a loss from the exit of the host and from a connection that the harness ended, so those go with their fault. An exit that nobody
asked for may be the reaction to any one experiment, and is removed for all.

The first design applied the rule only in the judge. That runs after the seal, so each such experiment would have cost a new cell and a second quiet window. The agent now calls the same class on its own
records after each batch, which made the `experiment` module depend on `verdict`. If the two still disagree, as after a late repeat, the batch runs once more and is then split.

The rule changes no finding. An undetermined repeat in a batch still blocks; it also runs alone, where it may fail.

The rule does not cover a late resend or a slow recovery that a sibling's fault excuses. The experiments that run alone are the only guard there.

## Survived faults

An attempt counted as survived if its host exited during it, since such a fault leaves nothing to observe. In a batch, one experiment's exit would have waived all the others. So any exit in or after a batch
erases the whole batch. It is staged again as a batch once, and then alone, which bounds the repetitions.

## What runs again

| After | The experiment |
|---|---|
| A miss without noise, or the sibling rule | Runs alone, with all 6 attempts |
| Noise | Runs in a batch of at most half the size |
| The cell did not begin it | Runs in a batch of as many as the cell began. So the rounds of an engine with 5 workers spread over the cells |
| A lost or disturbed cell | Runs in its whole batch once more, and then alone |
| A failure of a process | Runs alone, since only a second failure in the same experiment is the engine's |

A batch has at most 64 experiments, because one work item must fit a document of the registry beside a full chunk.

## Planning

Batches do not span traces. Merging them would save about a third of the batches, but each would then wait for the slowest trace.

The seeded experiments that run alone are one for each action of each trace, and not one for each action of the run. A sibling can hide a defect of timers that it would not hide
in a plain workflow, as when its own timer wakes the poller.

Independent draws of the second fault give almost every pair a key of its own. Now first faults with one action and release draw the same keys, and each then draws its own fault for that key.
Each pair is as likely as before, and the count is equal, but one run has fewer combinations of two actions. The draw does not depend on `batchSize`, so both kinds of run have the same experiments.

`batchSize` bears on `certifying` like the other settings: a smaller value is stricter. The built-in value is the largest that a profile may have, so every value certifies.
