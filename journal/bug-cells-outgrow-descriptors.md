# Cells outgrew the agent's file descriptors

## Problem

A `thorough` run of pg-boss on 32 cores (seed 7105) went from `experiments` to `starting` for 2 s and back, and then had 1,433 retries. Its standard error was not kept.
**The cause below gives that symptom, but is not proven to be that run's.**

A rerun of that seed, before this change, lost no task.

**Unfounded guess:** that the agent had been lost. The stage is `starting` whenever no task has a lease.

## Measurements

One run had 11 to 13 cells on six shared cores. The figures are the agent's.

| Resource | Measured | For 230 cells | Limit |
|---|---|---|---|
| Live heap | 48 to 52 MB, not growing | Under 1 GB | 4 GiB |
| Threads | 205 to 216 | About 2,000 | None nearby |
| Proxied connections | 8 to 12 a cell | 2,800 | 6,667 |
| File descriptors | About 63 for a waiting cell, and 73 to 81 for a working one | 14,500 to 18,600 | 20,000 |

Cells were admitted whenever under 70% of the descriptors were in use, so their number followed from their lowest usage, and nothing limited their growth afterwards.
With its limit lowered by `prlimit`, the agent failed all tasks within one step and kept running. The stage was `starting` for 1 s, as in the report.

## Options

| Option | Assessment |
|---|---|
| Admit fewer cells | It slows every engine, and no share suits every pool size |
| Charge each cell the highest usage so far | The peak may not have come yet, and one engine would limit a lab's others |
| Only start no job above a share | A pool that never shrinks would leave the run at its minimum of cells |
| **End surplus cells above 80%, and start no job above 90%** | Chosen. A cell that ends restages its faults and has its quiet window, so no coverage is lost. The second rule covers the time until its seal |

Jobs in progress can still exhaust the limit. No full-size run has measured the change.

## Telling the user

Standard error already had one warning for each task, with the cause. The verdict and the summary only counted the tasks, and now have `firstLossCause`.
An agent that is killed records nothing, so only the terminal tells of that, now with the exit code.
