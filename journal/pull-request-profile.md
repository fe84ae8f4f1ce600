# A profile for pull requests

## Problem

`quick` runs no enumerated experiment, and 71 of the 153 known broken engines that the ranking uses are exposed by one. On version 0.4.0, `thorough` took DBOS 496 s on 8 cores and pg-boss 760 s on 5.
A pull request has about 5 minutes on 4 cores, and its verdict must not depend on the machine's speed (P4).

## How to stop

| Option | Assessment |
|---|---|
| Run in rank order until a clock expires | It meets the budget exactly. But a slow machine passes what a fast one fails, and the judge cannot tell a timeout from an omission. Not built |
| `samplePercent` | It exists. DBOS's 5 minutes are 15% of its experiments, so a defect that one experiment exposes is caught in 15% of the runs |
| A fixed `filter` | It has no budget: its cost grows with the engine's messages and leases |
| **A cost model of the manifest's timings** (chosen) | Deterministic, and the judge can repeat it. The duration is only approximate |

The estimates' model (`RunModel`) was not reused. It follows the scheduler and is tuned often, while any change to this one changes which stored runs verify.
A run from before one change of the ranking showed that: `verify` judged its `pass` as `runner_blocked`, for the experiments that it lacked. A test therefore pins a digest of the selection.

An experiment costs 0.35 s, which is about one processor second on three usable cores, and 1/32 of its holds, since 4 cores run 32 cells. A further one in a batch costs 0.4 of that.
These were set from [batches in cells](batches-in-cells.md) before the first run, and not fitted afterwards.

## How to divide the budget between traces

Each trace ends on its own cell, which plans its experiments at once and knows no other trace.

| Option | Assessment |
|---|---|
| Wait for all traces, and then select | The best selection. But DBOS's last trace ended after about 110 s, a third of the budget. Not built |
| A fixed share for each trace | Wrong for each set of capabilities |
| **Spend the budget on typical traces first** (chosen) | That selects the experiments without a message, which start at once, and gives each trace a share. An engine with many messages gets a smaller part of them |

## The ranking

A class is an experiment without the shapes of its messages. The 71 defects give each class a count, which its members share. Most classes have one defect, so counts alone would say nothing
about a new engine. Each family (kind of workflow, first action, number of faults) therefore adds (1 + its defects) / 16 / faults to its first member in a seeded order, and 1/k of that to the k-th.

The table gives the defects whose exposing experiment is selected, on typical traces. A message counts by the selected share of its class. No engine ran.

| Version | Ranked defects | db-scheduler's default polling |
|---|---|---|
| Family share 1/8, 10 seeds | 67.2 of 73 | 0.14 |
| Family share 1/16, 3 seeds. Three stored experiments that no run plans stand for their planned equivalents, and two defects that need no particular experiment are left out | 68.7 of 71 | 0.10 |
| A message's class includes its step (chosen) | 70.8 of 71 | 0.84 |

The wrong guess was that the step of a message is particular to an engine. The messages before the first effect are the claim in every engine, and a defect there shared its count with all later ones.
The second and third rows differ in one more way: one engine's expectation changed from an experiment to a filter.

The third blind set and the releases BullMQ 4.18.3, db-scheduler 11.7 and pg-boss 12.34.0 add no count. That is weaker than a blind trial: the enumerator has experiments that were added for three of
those engines, and the shares of the four with a known experiment were printed with each row (2.6, 3.2 and 3.3 of 4). No change was made for them, and none of them had run yet.

## Earlier findings

| Option | Assessment |
|---|---|
| Their ids, as a filter | Small, and nothing to validate. But a sampled pair of another seed or profile is not enumerated again, and would be dropped silently |
| A field of the run and of the API | Each of the registry, the resumption and the report's command would need it |
| **Their definitions, in the profile** (chosen) | All of those carry the profile already. A lab then receives experiments from a client, so each must be one that the enumerator gives for a trace with its messages |

One at a message is optional, since the fix often removes that message. Requiring it would block every fixed build.

## Real runs

Each row is one run with seed 1 on 4 cores of a machine whose other cores were busy. The broken engines had `--fail-fast`. Ten of the third set were drawn (Python's `random.Random(1).shuffle` of the sorted names),
and only the first two ran.

| Engine | Outcome | Wall time | Selected, of all |
|---|---|---|---|
| DBOS, before the step joined the class | `pass` | 338 s | 414 of 2,774 |
| Reference | `pass` | 229 s | 503 of 2,122 |
| BullMQ 4.18.3 | `fail` | 70 s | |
| pg-boss 12.34.0 | `fail` | 156 s | |
| `replica-lease-scan` | `fail` | 129 s | |
| `push-local-heartbeat-table` | `fail` | 362 s | |
| `check-then-commit` on a lab, with a budget of 130 s and seed 2, to its end | `fail` | 159 s | 42 of 1,658 |

So the reference engine took 24% less than its budget, and the three others that ran long took 13 to 22% more. It cannot know what a process start costs an engine.

BullMQ 4.18.3 failed in the load, before any experiment, and `replica-lease-scan` both there and in an experiment. A run of `check-then-commit` with `--findings-from` planned its four earlier findings,
but also failed in the load, so `--fail-fast` skipped them. No real run has yet landed an earlier finding.

**Not measured:** the other engines of the third set, a correct engine with a long lease, and the same budget spent on a uniform sample.
