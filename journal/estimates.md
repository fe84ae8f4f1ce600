# Estimating a run

## Problem

The time left was the recent rate of the load, or later of the experiments, applied to what remained. So it ignored all experiments during the load, knew nothing of those that a pending trace would add, and
took the long experiments, which start first, for typical. One run said "12 s left", then "21 min left", and ended 105 s later. Before a run there was no estimate.

## Options

| Option | Assessment |
|---|---|
| A longer window for the rate | A sample of the reference engine said 34 min, 20 min, 420 s and 228 s in 30 s, with 130 to 160 s to go. No window helps before the first experiments have ended |
| The duration of an earlier run | The lab's queue still uses it for runs that wait. It says nothing of a new engine or another lease |
| A fixed time for each experiment | Wrong by the ratio of two leases, and after each change to batches |
| **Simulate the scheduler on the planned holds, and correct it by measurements** (chosen) | One model serves `check`, `submit --dry-run`, the API and the progress |

## The model

| Input | Before a run | During it |
|---|---|---|
| Items | The real planner's, on a typical trace with four requests for each step | The queue, and typical ones only for pending traces |
| An item's duration | Its holds, from `HoldTimes` | Times the ratio of measured to planned time, apart for traces, single experiments and batches |
| Cells at once | What three quarters of the cores carry | Their smoothed number while items wait |
| The load | 170 effects a second for each core, up to 32 | The higher of its mean and its recent rate |
| The quiet window | The plan's | A second window, if long polls made the main task need one |

The shares in `PlannedDurations` were read from 274 attempts of the reference engine. The costs in `RunModel` come from [where the time goes](where-the-time-goes.md) and [the adapters' cost](adapter-cost.md).
The ratios count running items too, since short ones end first.

## Accuracy

Each row is one run. The first estimate is the one at its start, on that machine.

| Run | First estimate | Took | After the last trace |
|---|---|---|---|
| BullMQ, 10% of `thorough` in batches, 4 cores | 198 s | 243 s | 54 of 70 samples within 30%; the worst was 42% low |
| Temporal, `quick`, 4 cores | 130 s | 308 s | It has no trace. 20 to 58% low, since its load is slow and comes last |

BullMQ's errors were nearly all low, for two reasons that the model then gained: the last of many cells ends about a round after the mean, and long polls extended the quiet window from 21 to 28 s.
A further sample of BullMQ, of 172 experiments in batches, was up to 61% low, mostly because its cells restaged their survived faults for longer than planned. The restaging now takes its measured time.
A sample of the reference engine, of 552, had 44 of 49 estimates within 30%.

These later samples ran on a few cores of a busy machine, and some precede the change to the restaging:

| Engine | First estimate | Took | Estimates within 30% after the last trace |
|---|---|---|---|
| Reference | 271 s | 274 s | 99 of 100 |
| Reference | 239 s | 192 s | 64 of 70 |
| Reference | 117 s | 118 s | 22 of 33 |
| Reference | 40 s | 60 s | 1 of 3 |
| DBOS | 134 s | 247 s | 52 of 85; from 45% low to 51% high |
| Two engines on Redis Sentinel | 199 and 162 s | 229 and 242 s | 46 of 82, and 65 of 85; at worst 49% off |

**So the goal of 30% is met only part of the time.** In those that were examined, the worst errors were 10 to 70 s, and came from batches and from a few repeated attempts at the end. No whole `thorough` or `certification` was compared.

Without batches, the model gives 1,207 s for db-scheduler's `certification` on 32 cores and 1,077 s for DBOS's, with the quiet window. Earlier runs took about 1,635 and 1,465 s.

**Not solved:** nothing tells the rate of an engine's load before it runs, so the estimate for Temporal's `certification` is far too low until then. The output therefore names the assumed rate.
A burst in `check`, on two cold hosts, would show a slow server, but would underrate every other engine about tenfold. It was not built.

## Replaying recorded runs

A temporary patch wrote each input of the estimator to a file, so that a change could be tried on the same run in seconds. Both runs are 10% of `thorough`, with seed 1 on 4 cores.
The samples are 2 s apart, from the last trace until 10 s before the end.

| Estimator | BullMQ, 221 s | DBOS, 300 s |
|---|---|---|
| As before | 68 of 72 within 30%; 7% low to 37% high | 52 of 101; 1% low to 86% high |
| A fall of the working cells is smoothed over 120 s, not 20 s | 71; 7% low to 32% high | 71; 1% low to 58% high |
| And the cells restage together | 72; 15% low to 16% high | 101; 14% low to 30% high |
| **The same, but a fall to below a half is followed within 20 s** (chosen) | 72; 15% low to 19% high | 92; 14% low to 43% high |

I had expected the planned durations to be wrong, but their ratios stayed between 0.83 and 1.09. The model added each cell's restaging to its last item, although the scheduler drains a cell with much to restage early.
And the experiments that restart hosts come together and lower the number of working cells, which the model took for lasting.

The third row is the best on these runs, but in a shared lab a run may get 8 cells where the model guessed 256, and it would need minutes to notice. Dropping the last cell's extra round changed little.
**These two runs chose the changes, so they are no test of them.**

Whole `thorough` runs on 32 cores, with the estimator as before, show errors that these changes do not address. Each series has ten samples; the table leaves out the first two, from before or during the traces.

| Engine | Took | Error |
|---|---|---|
| DBOS | 228 s | 3 to 77% high, as in the recorded run |
| pg-boss | 443 s | 58% low to 59% high, mostly low |
| db-scheduler, twice | 556 and 564 s | 20 to 82% low. In one, the verdict came 174 s after the quiet stage had begun |

The changes only lower an estimate, so they cannot help the last two and may make them worse. **The goal of 30% is still not met.**
