# The order of a run's jobs

## Problem

[Two certifications](cell-time.md) ended with over a minute on a few cells, and DBOS's experiments left a third of the processors idle. DBOS's `thorough` took 326 s, where 0.5.0 took 212 s.

Unless a row says otherwise, each figure is one run on 10 cores of a shared machine, with seed 4711, and passed. No change was timed at full size by itself.

## Why `thorough` became slower

It is one chain of waits, and no lack of processors. With the filter `timer longer than a lease.*stop`, which leaves under 40 experiments, DBOS's run takes as long as the whole profile.
A long timer must now outlast the settlement of a step, which for an engine without a lease is `recoveryDeadline`: 23 s instead of 6 s.

| Link of the chain, s | 0.5.0 | c7bf4387 | With the groups passed on |
|---|---|---|---|
| Until the trace's cell starts | 15 | 49 | 11 |
| The trace: three runs | 45 | 98 | 98 |
| The batch's dry run | 7 | 24 | 24 |
| A round of `stop-host` | 33 | 69 | 90 |
| The batch's experiments at slow points, alone | 32 | 74 | None after the round |
| Harness time | 141 | 324 | 227 |

The second run began beside the first one's starts, which explains its first row. The round took 90 s in the unfiltered certification of c7bf4387 too. A stopping host keeps its step, so the wait for a successor lasts `recoveryDeadline` plus the timer.

## Changes

| Change | Evidence |
|---|---|
| **Durations in seconds,** from the estimator that the progress already had, instead of a count of leases. The run's record stores its hold times | Correlation with the measured attempts: 0.67 for the reference engine and 0.60 for DBOS at first, and 0.74 and 0.86 after corrections for signals, schedules and long holds. Attempts that took over 10 s longer than estimated fell from 11 and 45 to 10 and 3. The fit used those same attempts |
| **A latest start time.** A survived fault or a restaging starts once it lasts as long as the queued work for each cell. It replaces the reservation of an eighth of the cells | With the next row: the reference engine's `thorough` went from 90% to its last attempt in 37 s, and kept over 70 of 85 cells working until 27 s before the end. Only one attempt ran in the last 10 s |
| **A batch with a timer or a signal passes its groups on** before it runs any | The table above |
| **A constant mix of short and long jobs** | With the longest first, the short jobs came together, and for 40 s the processors let only 30 to 59 of 80 cells work. An export of evidence ran beside part of that. With 68 cells, which bind: 262 s without the mix and 256 s with it, at 1,988 and 1,991 processor seconds. **That is within the noise,** so the gain is not shown |
| **Cells up to 80% of the descriptors,** instead of 70% | Calculated: 115 to about 140 cells for DBOS. Not measured |
| **One spare socket for a namespace** above 60% of the descriptors | [The agent's file descriptors](file-descriptors.md#spare-sockets-while-descriptors-are-scarce) |
| **Fewer cells beside other runs.** A cell idles for 300 s at 0.055 cores, so a run gets one only for up to half that much work | Unit tests only. On a lab, a run of DBOS had grown from 210 to 390 cells for its last 2,000 experiments |
| **A repeated trace queues only its new experiments** | On a lab, one lost agent had set DBOS's count back in two steps, by 1,518 and then 804. Only a unit test shows the change |

A workflow of 1,000 steps took db-scheduler 162 s, since it polls. The order therefore assumes 0.2 s for a step, while the estimates of the remaining time keep 0.02 s.

## Rejected

| Option | Why |
|---|---|
| Long holds on the idle cells during the load. It would give DBOS 12,600 cell seconds | The slowdown beside that load was 3.5 to 3.7, where cells take no job from 2.5 on |
| The experiments first, and the load in their tail | The traces take up to 110 s, which the load now hides, and 150 idle cells would use 8 cores of the load's |
| Survived faults on a fixed share of the cells from the start | One restart would erase about 15 of them instead of 3 |
| A reset or a crash of the services as a cell's last job, which needs no restaging | Restagings were 1,700 of DBOS's 31,900 s, and there are more of them than cells. About 3%, calculated |
| Better rounds with two faults, whose repeats are a fifth of the attempts' time | The misses are spread over four causes, and the largest follow from rules that keep a sibling from hiding a defect |
| Rounds for schedules, which are 11 to 13% of the attempts' time | Not tried. Each tick is a workflow of its own, which the interpreter cannot tell from a sibling's |
| A shorter wait in the races whose followers hold locks | At most 14 s for DBOS, in which cells use the processors. A slow completion would be missed |

**Wrong guess:** that processors or the policy for starts held DBOS at 115 cells. It was the descriptors again, since the 200 hosts of the main deployment keep about 6,000 through their quiet window. A quiet floor of 5 s hides that.

## What remains

All three engines are now bound by their cells. With 68 cells, the reference engine's were in an attempt 85 to 99% of the time, and the run used under 80% of the processors.
A quarter of db-scheduler's `thorough` took 14,700 s of attempts, 16 s for each experiment, mostly in holds of `recoveryDeadline`. Its last 57 s were restagings that late survived faults had made necessary.

The reference engine's certification needs about 24,000 cell seconds after a load that ends at 59 s. To end at 159 s it would need 270 cells at once, which is more than the default limit of 256, and about all that 80% of 20,000 descriptors hold at 60 each.

With the filter `timer|signal`, the variants `copied-timer` and `signal-resumes-running-step` failed as expected, and `idempotent-timer-copy` passed.

## The tail on a lab

Two certifications of the reference engine on 24 agents, with a quiet floor of 5 s, took 183 s (3716d39b) and 170 s (531d9924). The first had 90% of its experiments at 95 s.

**Wrong guess:** that single jobs held a cell for 80 to 102 s. The first run's extract of records lacked `BatchStarted`, so the end of a round was paired with the start of an earlier experiment.
No attempt that ran alone took over 32 s. Nor do a batch's leftovers run alone in series: they go to the queue.

Both runs ended with one chain, that of dropped messages in a workflow with a long timer. Times are seconds from the start of its cell.

| Link | First run | Second run |
|---|---|---|
| The long timer's trace ends | About 47 | 48, on its own cell |
| Dry runs of 11 s: one splits the batch, and a group's cell repeats it if its agent has none | Not in the extract | Until 72 |
| A round. In the second run, the request and the reply of the heartbeat miss | Until 86 | 72 to 95 |
| A further round, in which only the reply lands | Until 108 | 95 to 117 |
| The request, alone on the same cell | 109 to 130 | 118 to 139 |
| Restagings on new cells | 131 to 155 | None |

The first run's extract has only the ends of its rounds, and no restart. Its middle rows and the cause of its restagings are inferred from the second run and from the local runs below.

The last cell is the only open one, so it gets its own leftover. It then took the miss in the round for a sign that its hosts' first processes lack the message, and restarted all three.
That erased every survived fault of the cell, including those of the same round. On any other cell the job would have begun without a restart. **Now only a miss of a job that ran alone causes that restart.**

Each row is one run of `thorough` with the filter `timer longer than a lease.*drop the message` and seed 4711, on 4 cores of a busy machine. Which experiments miss a round varies, so the links compare better than the totals.

| Build | Links after the first round | Restarts; restagings | From the first round to the last attempt's end |
|---|---|---|---|
| Before | One alone, 22 s; a restaged round, 23 s | 3 hosts; 4 | 69 s |
| No restart for a miss in a round | A round of two, 22 s; one alone, 21 s | None; none | 67 s, with one round more |

Both also left out all scenarios but one, and were `blocked` for that alone. No lab has run the change. By calculation it takes 25 s from the first lab run, and nothing from the second.

| Not changed | Why |
|---|---|
| Every miss of a long timer's round runs alone | In DBOS's certification, a second round landed five in 25 s. Alone they would take about five times the cell seconds |
| No batches for a long timer, which would save its dry runs | About 500 more cell seconds for the reference engine, calculated, which slows a machine whose cells are all busy |
| One dry run for all agents | Not built. The batch would have to carry it. It would save 11 s or more on a lab, and nothing on one machine |
| The choice among idle cells | No long item was seen to wait behind another. Idle cells begin their windows once the queue is empty |
| DBOS's `thorough` | Its chain has no leftover. The trace and the round are holds of `recoveryDeadline`, so only the dry run's 24 s could go |
