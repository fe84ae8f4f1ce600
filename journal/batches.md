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

| Reference engine, from one run's traces, seeds 1 to 3 | Jobs | Work items | Alone |
|---|---|---|---|
| `thorough` | 2,179 | 920 to 934 | 741 to 763 |
| `certification` | 3,673 | 1,500 to 1,523 | 1,239 to 1,272 |
| The same, with the first `BatchKey`, which shared more actions | 3,673 | 1,231 to 1,244 | 928 to 944 |

I had expected ten times fewer items, and got 2.4. Of the 1,272 that run alone, 336 are scenarios, 168 have a schedule, 200 close or withhold at the receiver or
reject one request, and about 155 are samples or have a key to themselves. Batches do not span traces, so half of them have fewer than 8 experiments. Merging them would make each wait for the slowest trace.

The seeded experiments that run alone are one for each action of each trace, and not one for each action of the run. A sibling can hide a defect of timers that it would not hide
in a plain workflow, as when its own timer wakes the poller.

Independent draws of the second fault give almost every pair a key of its own. Now first faults with one action and release draw the same keys, and each then draws its own fault for that key.
Each pair is as likely as before, and the count is equal, but one run has fewer combinations of two actions: about 145 under `thorough`, and 230 under `certification`. I did not count those of independent draws. The draw does not depend on `batchSize`, so both kinds of run have the same experiments.

`batchSize` bears on `certifying` like the other settings: a smaller value is stricter. The built-in value is the largest that a profile may have, so every value certifies.

## Detection

`benchmarks/release-check/run OUT --batched` replays each exposing experiment among up to 15 siblings. A whole run for each engine would have taken hours. The siblings are at the gateway's points and at the
experiment's own, so a run's batches are more varied. An engine that a scenario convicts is left out, since scenarios run alone. So is one whose experiment has no key or no sibling. All rows have seed 1.

| Engines | Runs | Expected result | Remark |
|---|---|---|---|
| Variants, with the first `BatchKey` | 24 | 23 | All 17 failing ones failed, and the correct `effectively-once-rerun-after-close` too |
| Variants, after the fix below | 21 | 21 | Three engines' experiments now run alone |
| Blind engines and pg-boss releases, by replay | 11 | 11 | Each of the 10 broken ones failed in the batch itself |
| Blind and real engines, by a filtered run with `--fail-fast` | 8 | 8 | Two failed in a batch. The others failed before one began |
| 22 correct blind engines, in batches of crashes, pauses, resets, stops, crashes of the services and refusals | 131 | 131 | |
| 6 correct blind engines, with every fault at a message of the 2-step workflow | 6 | No finding in any experiment | 1,637 attempts landed in batches. The filtered scenarios left the recovery rows `blocked` |

Among the outputs that I examined, the sibling rule fired for two engines, neither of which is expected to pass, and never in a certification of the reference engine.

**An invented failure.** A closed connection of the receiver and a withheld ack looked private. But the Java SDK pipelines its effects, so one experiment's close ended the connection of all. A sibling's ack was
being withheld, and the gateway recorded it as such, so its permitted rerun had no loss. The other siblings got a closed attempt, which the sibling rule took for their own. Recording the close at once for every pending
attempt would have fixed the first half only. Those four actions now run alone, which costs 150 items and no process start.

**Another, found by reading.** The judge dates a claim by the release of a held claim request of its host. In a batch that can be a sibling's, which would make a displaced owner's repeat a claim after completion. A hold now dates only its own workflows.

[A review](batches-review.md) then found further ways in which a sibling can hide a defect.

## Time

The reference engine's `certification`, seed 738291, quiet floor 5 s, on 32 idle cores, alternating. All six runs passed. The second commit also has the other changes of this release to the load and to idle cost, so this is not the gain of batches alone.

| Commit | Harness time, s | Processor seconds | Experiments | Only in batches | Cells |
|---|---|---|---|---|---|
| c26e72d0 | 273, **252**, 250 | 6,522, 6,178, 6,207 | 3,605 to 3,623 | | 218 to 231 |
| 3f68beb3 | 188, **193**, 203 | 4,373, 4,461, 4,542 | 3,620 | 2,000 to 2,059 | 229 to 233 |

That is 0.77 times the time, where 0.5 was required. The load ends after about 60 s, and the experiments take the rest. One further certification shows where the cells' time goes, from the start of an attempt to its end:

| Attempts | Count | Cell seconds |
|---|---|---|
| Rounds of batches | 581 | 4,435 |
| Alone, with several faults and no key | 413 | 3,193 |
| Alone, after an attempt in a batch | 334 | 1,834 |
| Schedules | 200 | 1,502 |
| Samples, and jobs with a key to themselves | 250 | 1,362 |
| Scenarios | 338 | 1,262 |
| Alone, with one fault and no key | 189 | 937 |

Rounds are 31% of that time, and a round lands 3.7 experiments: 2,152 of 4,116 attempts. So larger batches would gain little, and the next gains are calculated, not built:

- Rounds that land all their experiments would save up to 3,900 cell seconds, half of the rounds and the attempts after them.
- Keys for the remaining pairs and for schedules would save up to 3,400, at today's 3.7 experiments a round.
- One sample for each action of the run, instead of each trace, would save under 700, and weaken the only guard against a hidden defect.
- The number of cells is still not sized to the work. But 14,500 cell seconds need 145 cells to end within 100 s, so fewer cells help only once the work has shrunk.
