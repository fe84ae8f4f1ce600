# 0.6.0 against 0.5.0 on one machine

Each pair ran alternately with seed 4711 on an idle machine of 32 cores, under `benchmarks/runs/measure.py`. All passed. A stage's figures are its wall seconds and the machine's processor seconds.
Half, 90% and last of each phase are in [cell-time.md](cell-time.md) for the code before the changes, and in [lab-at-full-load.md](lab-at-full-load.md) for a lab; these runs kept only their summaries.

## The reference certification, quiet floor 5 s

| Commit | Harness time, s | Load | Experiments after it | Processor seconds | Steal, s | Experiments | Cells |
|---|---|---|---|---|---|---|---|
| b9af3e10 | 226 | 55 / 1,141 | 151 / 3,107 | 4,602 | 105 | 3,623 | 204 |
| decaa099 | 228 | 50 / 1,002 | 160 / 3,080 | 4,360 | 111 | 3,734 | 275 |
| b9af3e10 | 239 | 60 / 1,132 | 154 / 2,834 | 4,343 | 274 | 3,634 | 211 |
| decaa099 | 205 | 52 / 1,027 | 128 / 2,972 | 4,348 | 210 | 3,726 | 273 |
| b9af3e10 | 244 | 62 / 1,139 | 162 / 3,195 | 4,651 | 734 | 3,625 | 194 |
| decaa099 | 186 | 47 / 995 | 118 / 3,011 | 4,358 | 25 | 3,726 | 272 |

The medians' ratio is 0.86, where 0.75 was required, and the steal favors the new code. The limit is 136 s, so the ratio to it is 1.5. The bug fixes added 3% to the experiments, and longer holds.
Before this work, c7bf4387 took 287 s in one run, beside some builds.

**What prevents the target.** The first 68 s, up to the end of the load, use 1,300 processor seconds. The experiments after it need 3,000, which is 94 s on 32 cores with no idle time. So 162 s is the least that this order of stages allows, against 159 s for 0.75 of 212 s.
The best run kept the cores 80% busy in its experiments, and the worst, with the same work, 60%. That run's tail was not examined. The engine's own processes take 60 to 80% of the processor time: see [machine-cost.md](machine-cost.md).

## DBOS, `thorough`

| Commit | Harness time, s | Experiments | Quiet | Processor seconds | Steal, s |
|---|---|---|---|---|---|
| b9af3e10 | 215, 207, 206 | 156, 150, 147 s | 27, 30, 29 s | 4,778, 4,481, 4,649 | 95, 3, 33 |
| c5620d9f | 253, 256, 242 | 206, 207, 196 s | 18, 18, 16 s | 5,810, 5,918, 5,931 | 20, 30, 19 |

That is 1.22 times the release, after 1.54 times with the bug fixes alone, and 1.37 times its limit. It has 7% more experiments, and uses 27% more processor time. The cause of that 27% is not established; the watermarks are not it.
c5620d9f lacks the later changes to the spare sockets and to the mix of jobs.

## Not measured

The unmodified certifications of DBOS and db-scheduler take 20 minutes or more with the release, and were not run alternately. c7bf4387 certified DBOS once in 773 s, beside builds, without a second window.
