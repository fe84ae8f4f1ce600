# Where the cells' time goes

Two certifications of c7bf4387, seed 4711, on 32 cores. Each is one run, and builds and tests ran beside both, so the shares of the processors are upper bounds.
`benchmarks/runs/cell_time.py` gave the cells' figures from the evidence, and `vmstat 5` the machine's. The **limit** is the machine's processor time outside the last quiet window, divided by 32.

| Engine | Harness time | Limit | Ratio |
|---|---|---|---|
| Reference, quiet floor 5 s | 287 s | At most 193 s. About 155 s without the seven builds, by their usual cost | 1.5 to 1.9 |
| DBOS, unmodified | 773 s | At most 565 s | At least 1.4 |

## Phases

Times are seconds from the start. The experiments' shares are those from the end of the load until 90%.

| Engine | Phase | Starts | Half | 90% | Last | User | Kernel | Disk | Idle | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| Reference | Start and races | 0 | | | 14 | 54% | 12% | 0% | 32% | 1% |
| | Load | 14 | 41 | 53 | 59 | 50% | 17% | 2% | 31% | 0% |
| | Experiments | 10 | 110 | 201 | 283 | 60% | 22% | 1% | 16% | 0% |
| | Their tail | 201 | | | 283 | 37% | 11% | 1% | 50% | 2% |
| DBOS | Start | 0 | | | 21 | 35% | 10% | 0% | 45% | 9% |
| | Races | 21 | 31 | 46 | 78 | 46% | 20% | 1% | 20% | 13% |
| | Load | 78 | 228 | 336 | 365 | 48% | 31% | 1% | 16% | 4% |
| | Experiments | 22 | 472 | 699 | 768 | 52% | 24% | 1% | 23% | 0% |
| | Their tail | 699 | | | 768 | 36% | 16% | 3% | 46% | 0% |

## Cell seconds

| What the cell did | Reference | DBOS |
|---|---|---|
| Started | 371 | 887 |
| Traced | 140 | 301 |
| Brought a workflow to its first fault | 3,074 | 7,640 |
| Held faults | 11,373 | 15,020 |
| Awaited the recovery, and observed it | 6,153 | 9,251 |
| Ran the fault-free workflow after a job, and its controls | 485 | 916 |
| The same, with a restart of stale hosts | 471 | 1,489 |
| Had no job, or recorded the idle traffic | 4,123 | 18,811, about 12,600 of them during the load |
| Its quiet window | 1,803 | 46,413 |
| Cells; starts of hosts and services | 227; 3,708 | 152; 4,921 |

The next two tables divide the attempts: 20,600 and 31,900 s. A repeat is an attempt whose experiments have all had one before: after a miss, or as a restaging.

| Attempt | Reference: s, count | DBOS: s, count |
|---|---|---|
| Alone | 11,857; 1,570 | 21,458; 2,252 |
| Alone, repeated | 3,060; 381 | 4,932; 505 |
| Round | 3,215; 256 | 3,369; 196 |
| Round, repeated | 2,468; 263 | 2,152; 220 |

| Experiment | Reference: s, mean | DBOS: s, mean |
|---|---|---|
| Several faults in a plain workflow | 10,379; 8.3 | 12,254; 9.1 |
| A schedule | 2,165; 11.7 | 4,291; 11.6 |
| One fault in a plain workflow | 1,699; 6.9 | 2,765; 6.1 |
| A long timer | 1,560; 17.9 | 2,784; 29.6 |
| A settled step | 1,415; 8.6 | 3,867; 25.8 |
| Scenarios | 1,310; 4.4 | 2,497; 9.0 |
| A signal | 872; 8.0 | 2,059; 7.0 |

In the rounds with two faults, half of the workflows did not get to the end of both: 1,233 of 2,357, and 1,235 of 2,439.

## What bound the cells

| Engine | Seconds | Cells; of those in an attempt | Bound |
|---|---|---|---|
| Reference | 14 to 59 | 14; 0 to 7 | The load: only traces start |
| | 59 to 84 | Up to 158; 147 | Concurrent starts |
| | 84 to 200 | 166 to 193; 106 to 164 | Processors, at a slowdown of 2.1 to 2.4. The descriptors were not sampled |
| | 225 to 283 | 35 to 1; 11 to 1 | The longest jobs |
| DBOS | 22 to 78 | Up to 55; 49 | Concurrent starts |
| | 78 to 365 | 55; 0 from 140 s on | The load, at a slowdown of 3.5 to 3.7 |
| | 365 to 570 | 85 to 117; 64 to 101 | **The agent's descriptors:** 14,200 of 20,000 in a sample. The processors were 57 to 88% busy, at a slowdown of 1.3 to 1.5 |
| | 570 to 665 | 117; 36 to 98 | Processors, at a slowdown of up to 2.4 |
| | 730 to 768 | 149; 48 to 1 | Restagings of up to 52 s |

**The last ones were last because they were long and started late.** The priority counted leases, whatever the manifest declared, and survived faults came after all others. With a long timer, one round took 13 to 34 s.
A batch ran up to three such rounds in series, and its misses then ran alone.

DBOS's races end late because 20 of them hold followers at locks until `barrierTimeout`, 10 s each, and 12 groups of hosts run them two in series.

[The order of jobs](job-order.md) has what was changed.
