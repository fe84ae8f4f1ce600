# Giving each machine less to do

## Problem

A certification of the reference engine used 4,291 processor seconds on one machine, 10,600 on a lab of 64 cores, and about 18,000 on a busy lab. The bug fixes after 0.5.0 added to that.

## Where the time went

`perf` sampled full certifications of c7bf4387 on 32 cores, with seed 4711. Builds ran beside them. The first column has the counters of `/proc` at 222 s of 293 s, and leaves out the engine's processes that were still running.
The last is from 37 cells on 6 cores.

| Processes | Reference engine, processor s | DBOS until the middle of its load | DBOS's experiments | An idle cell of the reference engine, ms a second |
|---|---|---|---|---|
| Hosts | 3,370, with the stores | 50% | 71% | 21 |
| Stores, PostgreSQL | | 21% | 11% | 9 |
| Agent | 955 | 19% | 14% | 9 |
| Witness nodes | About 400 | 8% | 3% | 9, a third of it their JIT compilers |
| Coordinator | 147 | 3% | 2% | 1 |

The reference run started 2,910 hosts and 798 stores, and its cells lived 28,000 s.

Most kernel time is wake-ups: an interrupt to another processor and the reprogramming of a timer both leave the virtual machine. A sparse request also runs on cold caches, and costs a JVM about 1 ms.
So the cost follows the number of messages, timers and starts.

## Changes in the harness

| Change | Measured alone | Before | After |
|---|---|---|---|
| A process starts by `posix_spawn` and `closefrom`. The JDK's helper lists each inherited descriptor in `/proc`, and the kernel discards those entries when the child is reaped | Processor ms for a start of `true`, with 15,000 descriptors; three alternating rounds of 50 | 97, 103, 99 | 8, 9, 10 |
| | The same with 3,000 | 26, 23, 23 | 8, 3, 3 |
| | Elapsed ms, with 15,000 | 144, 152, 153 | 10, 19, 17 |
| Open descriptors are counted by the size of `/proc/PID/fd`. The agent listed its own for each offer, ten times a second | Processor ms for a count of 15,000 | 19, 14, 19 | 0.01 |
| A canary is one connection and one batch, and routine records wait for it | The witness's disk threads, in ms a second for each idle cell; one run each | 2.1 | 1.4 |
| `Words` replaces a regular expression in `PointMatcher` | Not measured. A flight recording had given that method a quarter of the proxy's time in DBOS's cells | | |

The first two were 2.8% and 1.1% of all samples of DBOS's experiments. A small run has few descriptors, and so shows little of them.

Every record is still made at the same time. Two kinds are stored up to 1 s later: `CanaryPlanted`, and the watermarks of a cell that has recorded nothing else for 10 s.

## Changes in the reference engine and its variants

These make the benchmark cheaper, and no other engine. Timings and messages are unchanged.

| Change | Processor ms | Before | After |
|---|---|---|---|
| The store's values have the codec of its messages, so it initializes no JSON data binding. The training covers a takeover, a gate and the `main` methods, and loads 2,270 classes instead of 3,110 | A store's start and first 9 steps | 436 | 207 |
| | A store's restart | 348 | 181 |
| | A host's start and first 9 steps | 265 | 214 |
| A host without claims sets no heartbeat timer | A host's first 40 s in a cell | 555 | 512 |
| Platform threads poll the sockets, and reflection generates no classes | The same, with the polling alone | 512 | 496 |
| | A store's first 40 s | 689 | 613 |
| The variants train their own host, which links the lambdas of over 100 parts. Their ground-truth log uses no data binding | A variant host's start and first 9 steps; two alternating runs | 494, 548 | 278, 285 |

The other rows are one run each, on a busy machine. Those of 40 s ran side by side.

The first change alone made a variant's host dearer, at 677 and 761 ms, because its log still used the classes that had left the cache. I had measured only the reference engine.

**The AOT cache is now part of the build.** It had been left out so that equal sources give equal digests, and so a lab started every JVM without it. The adapters already include theirs.
The JVM runs the cached classes, so the digest now covers what runs. The module's own jar is copied before it gets the lab's modification time, because Maven detects changes by that time.

## Whole runs

Samples of `certification` with 16 hosts and 170 to 200 experiments ran on 6 cores of a shared machine, and all passed. They compare c7bf4387 with the harness's changes and the first change of the reference engine.
With 20 to 37 cells, they have few descriptors. No run of full size was measured.

| Run | Processor seconds before | After | The agent's share, before | After |
|---|---|---|---|---|
| Reference engine, quiet window of 30 s, in turn; the second build also had other changes | 504 | 481 | 107 | 102 |
| Reference engine, 100,000 steps, window of 60 s, in turn | 639 | 595 | 135 | 127 |
| DBOS, in turn | 682 | 730 | 152 | 158 |
| DBOS, side by side on the same cores | 796 | 774 | 195 | 181 |

In the same half hour, one unchanged load cost between 218 and 295 processor seconds. So the runs in turn prove nothing, and DBOS's gain at this size is about 3%.

## No gain, and wrong guesses

| Guess or attempt | Result |
|---|---|
| The watermarks caused DBOS's 29% | They are one record a second for each task, and all of the witness is 3 to 8% |
| Idle hosts are slow because they are interpreted | With `-Xint` a host's first 40 s cost 583 ms, against 587 |
| A platform thread for each virtual thread in the reference engine | Hosts 604 ms against 587. The store fell by a quarter, but would need 800 threads in a load. Not adopted |
| JVM options for DBOS's hosts: thresholds 5 and 20 times as high, native reflection, no verification, a larger young generation | 610 to 690 ms for the first 15 s, against 654. Its cache already has all but about 60 of 4,171 classes |
| Twice the compilation thresholds in the reference hosts | Under 3% less in a cell, but about 4% more in a load. Removed again |
| `SCHED_BATCH` for the engine, so that a wake-up preempts nothing | The engine used 108 and 107 processor seconds in a load of 300,000 steps, against 110 and 114. Not adopted: on a busy machine it would delay each message |
| Fewer health checks, which are about a fifth of an idle cell | Not tried. Their interval is the margin of the stall threshold, and a false stall excuses a repeat |
| Aligning the watermarks' timers | Not built. By calculation under 1% of an idle cell, and it would delay the watermarks |

## What stands in the way

The engine's own processes are 60 to 80% of every phase. What remains is the number of their starts, and the number of cells times the quiet window: 230 cells for 300 s at 45 ms a second are 3,100 processor seconds.
The proxy is two thirds kernel, and [near its roofline](idle-cost.md#the-proxy-is-near-its-roofline-under-load).
