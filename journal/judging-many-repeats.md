# Judging many repeats, and several runs at once (QUEUE-9)

**Problem.** On a lab, a run with 2 million repeats took 267 s to judge, and held up every other run's judgment. Another run's report took 129 s.

**Method.** `reference:effectively-once-paged-recovery` with 12 hosts and 200,000 steps gave 194,000 extra effects. Its evidence, and that of a reference certification with 227 cells, was judged twice in one JVM on 3 cores of a busy machine, and profiled with Flight Recorder.
The verdicts and all 385,465 findings were the same before and after. The full size was not run again.

| Processor seconds | Before | After |
|---|---|---|
| 194,000 repeats, second judgment, three alternating runs | 54.3, 57.1, 56.7 | 31.3, 33.3, 29.7 |
| The same, in a cold JVM | 74.4, 80.1, 90.4 | 56.6, 60.5, 59.0 |
| The reference certification, second judgment, one run | 21.6 | 18.1 |
| Its report, one run | 17.7, mostly to judge the cells again | Takes the judged cells; not timed |
| Heap that its judged cells retain | 392 MiB | 196 MiB |

`bench judge --duplicates 1000000 --effectively-once --seed 1` does not show the problem, apparently because its evidence lacks the delays between the executions. Its second judgment took 46 s before and 36 s after, in one run each under different load. The whole command took 285 and 293 processor seconds. So there is no evidence of a gain for it.

## What cost the time

The cost of a repeat grew with the run's length. Its two executions lay minutes apart, and the rules, which are quadratic in the facts, read every stall in between.

| Change | Its gain |
|---|---|
| The rules read only the facts up to a pause after the completion (`Ownership.withoutLaterFacts`), with plain loops in `TimeRange` | The search fell from 2,590 samples to 1,190 |
| The resends are checked in parallel (`ParallelChecker`) | The judging thread fell from 630 samples to 210. It alone had needed about 30 s for each million repeats, on any number of cores |
| If the second of two executions was claimed after the completion, the first is not examined | 64 to 54 s, cold |
| `StepTable` sizes its pages by the plan, and an agent's activity comes from the first pass | These were 11% and 9% of the certification's samples. The heap above |

The first change was checked by running both forms of the rules in all unit tests and simulations: 74,000 calls that dropped a fact gave the same losses. It can decide a search that was cut short, as `LargeStepTest.shouldIgnoreTheDelaysThatFollowTheCompletion` shows.

**What remains.** A repeat costs about 160 microseconds, and no line has more than 8% of that. Selecting an execution's facts and the delays of a resend is still linear in the facts between the executions. A judged cell still keeps its records until the report.
The time from the last seal to the publication, 0.9 to 1.6 s in two certifications, was not measured again. A third of the merge's samples were a scan of each cell for its stop, which is now done when the cell is judged.

**Not chosen.** Counting the repeats without classifying them after the first violation would change `findingCount`. Narrowing the selection of facts would change which doubts name a stall of the lab.

## Several runs at once

`SharedJudge` had one permit. It now has a third of the heap, from which each judgment reserves an estimate. One that finds the heap full, or follows a crash, runs alone, so that another run's size counts against it at most once.
Beside an endless judgment of the repeats, on the same 3 cores, a cell took 31 ms in the median and 0.9 s at most, and a main task of 2 million steps 2.5 s. Alone they took 44 ms, 0.1 s and 2.0 s. So the common pool needs no partition.

**Tests.** `SharedJudgeTest`, `LargeStepTest`.
