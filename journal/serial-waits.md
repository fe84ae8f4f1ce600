# Serial waits on a run's critical path

## Problem

A [profile](where-the-time-goes.md) showed the processors 20 to 40% idle in every stage. The question was what each idle stretch waits for. The method was a timeline of every task, from its
records and the agent's log, beside the processors' load in steps of 2 or 3 s.

## Result

Both commits ran three times in turn on an idle 32-core machine, with the reference engine, seed 7 and a quiet floor of 5 s. All runs passed. The later commit also has the cheaper idle cells and
the load's faster start, so **no row is the gain of one change**. It lacks the last three changes of the next table.

| Run | c26e72d0 | Later | Commit |
|---|---|---|---|
| `quick`, harness time | 31.0, 29.4, 29.8 s | 23.5, 23.8, 23.6 s | 6eee7c8f |
| A replay of one crash, wall time with its window of 7.5 s | 19.9, 20.0, 20.0 s | 19.6, 19.4, 19.6 s | 6eee7c8f |
| `certification` with 8% of the experiments, one round of scenarios and no batches, harness time | 121.8, 117.8, 109.0 s | 109.0, 102.6, 102.7 s | d66d1ede |
| Its load | 64.6, 63.4, 54.4 s | 51.2, 50.5, 51.0 s | |
| From the load's end to the last seal, less the window | 39.5, 38.0, 39.2 s | 41.3, 35.2, 35.6 s | |

So that sample gained in its load, and hardly after it. The median run of the later commit, whose 2,200 processor seconds give a limit of 69 s:

| Seconds | Stage | Busy | Waits for |
|---|---|---|---|
| 0 to 4 | Lab and services | 20% | Eight JVMs and the first election |
| 4 to 14 | Hosts, controls, races | 60 to 83% | Processors |
| 14 to 65 | Load | 66 to 80% | Unknown. It stays at 50,000 effects a second |
| 65 to 87 | Experiments | 72 to 91% | The starts of 140 cells, and then processors |
| 87 to 99 | Their tail | About 35% | Holds of `recoveryDeadline`, and repeated faults |
| After the window | Seals, judgment, publication, report | | 3 s in all, of which the report takes 0.1 s |

## Changes

| Wait | Change | Its own gain |
|---|---|---|
| The load of `quick` waited 6 to 8 s for one slow step, on an idle machine | It begins once the last scenario has, if the processors are less than half busy | The load began at 11 s instead of 22 s, and the run ended 6 s sooner |
| No cell started beside a load, however little that used | The agent offers slots beside a load while it is less than half busy. A load with more hosts than cores gets none until its last workflow has started, since cells would take the room that its pacer has just made | Not measured alone. It matters for long leases, whose loads mostly wait |
| Eight starts at once used half of 32 cores | Twice as many while the machine is less than half busy | `quick` had 16 cells at 5 s instead of 8 |
| The trace of a crash at a gate waited out `recoveryDeadline` in each run. The dead owner's gate postponed the status request, whose answer releases that gate | Such a gate no longer counts | It took 11.3 s a run, against 5.8 s for a crash at the effect. The two are now about equal: 15.7 and 14.2 s for db-scheduler |
| Every cell observed idle traffic for a lease | Cells reuse what a tracing cell has observed | One heartbeat time for each cell: 1.75 s, or 4.5 s for db-scheduler (calculated) |
| Little could run during the traces | The follow-ups that run alone and need no message are queued at once. The traces still record the plan, so the evidence is the same | Not measured. Those that share a fault still wait, since each batch would otherwise be split in two |
| A special cell took 8 experiments in series, however short the queue | 2 to 8, by the mean cell's remaining share | Not measured |
| A slow step is a survived fault, so it started last and ended the run | It starts early, on a cell that then takes no restart | Not measured. In `quick` it was the last 5 s |
| In two of three runs, only 7 and 9 cells had started before the load, and 3 to 5 traces began after it | Traces start beside any local load | Not measured |
| Cells repeated their erased faults after the queue was empty: for 0, 2 and 9 s above, and for 15 s with db-scheduler | A cell with more repetitions than the mean cell has items left stops taking items | Not measured at full size |
| A batch of brief faults ranked as short, so it started last. Its three rounds took 25 s, and the experiments that had missed ran alone after them | A batch ranks as one `recoveryDeadline` longer than its longest experiment | Not measured. Up to 9 s in the run below (calculated) |

## A whole certification

One run of 693d50ec, with batches and all but the last change above, passed in 203 s on 32 cores. Its 2,630 processor seconds of experiments alone need 82 s.

| Seconds | Busy | What ran |
|---|---|---|
| 14 to 63 | 66 to 83% | The load. All traces had ended at 39 s, and 32 cells then idled |
| 63 to 95 | 73 to 86% | The starts of 170 cells, and the longest experiments. So few had ended by then, although the processors were as busy as later |
| 95 to 150 | 81 to 90% | About 205 cells |
| 150 to 170 | 64 to 74% | The queue ran out. The cells began to repeat their erased faults |
| 170 to 198 | 40% and falling to 7% | The later rounds of batches that had started at about 150 s, and then their missed experiments alone |

The survived faults among those batches still start last, and ended at 187 s. Reserved cells would start them early, for about 10 s more (calculated). That was not built, for the reason in the fourth row below.

## Rejected

| Option | Why |
|---|---|
| A trace's three runs on three cells | Each run would be a process's first. A script load or a `PREPARE` would then be in all three, and become a required point that no used cell reaches. A warm-up run on each cell saves only a third, at twice the cost |
| Three workflows at once on one cell | A message without the workflow's id belongs to no one of them, and its point counts the effects so far |
| Cells before the controls | The hosts' starts and the controls already keep 60 to 83% of the processors busy, and last 2 s in a small run. An engine that delivers nothing would also get cells that each wait for their timeouts |
| All survived faults on cells of their own | An engine whose pauses close connections would repeat all of them in series on those few cells |
| Experiments beside a large load | [Tried before](experiment-speed.md#no-gain-and-wrong-guesses): 7% sooner, with the load at a third of its rate |
| A shorter wait for DBOS's blocked winner | See below |

## Races

One group of DBOS, with its share of a certification's races, took 34 s on 4 cores. The narrow races took 8 s. The wide ones need the whole group, so they ran one after another for 14 s. Each lasts
about 0.45 s, presumably because a racer that waits for a row lock counts as waiting only after `serviceTimeout`. One staggered race took 10 s: its winner cannot complete while a held follower has the row lock, and
without a lease only `barrierTimeout` ends that wait. A certification has 20 of those in 12 groups, so about 44 s remain (calculated), where the profile had 140 s before they were [spread](task-deployments.md#slow-races).

They were left alone. Only a threshold could tell that winner from a slow one, two such races need the same 16 hosts, and a hold beside the load would be noise for it. On one machine the cells
use the processors meanwhile. In a lab, those 20 s delay the load.

## The load's start

With 32 hosts on 4 cores, the processors were 92% busy at every rate from 400 to 6,000 effects a second, and the rate was about 20 times the pacer's limit. Our first guess had been compilation alone.
But small batches are expensive, so the limit decides the rate. The first interval, in which all starts meet cold code, ended the pacer's fast growth, and 10% for each interval then takes 11 s from 100 to 3,200.
At full size, the first 160,000 effects now take about 8 s, against 11 to 13 s.

## Is the harness time honest?

`harnessMs` subtracts one planned window from the total. A pass has a whole window after its last work, since the cell or main task that did that work needs its own. All other windows overlap work, and count
as harness time. A run that is aborted before its window still has one subtracted, so its figure is too low.

## Open

- The load leaves 30% of the processors idle for 51 s, which is the largest idle block.
- A replay spends 2.3 s on the lab's start, 1.9 s on its cell and controls, and 1 s on waiting for a late record of a stall. Another 2.7 s of wall time precede and follow the run. No part is large.
