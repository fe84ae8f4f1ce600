# Sharing a lab on deadline day

## Problem

Forty teams submit within a minute. The goals: processors at least 70% busy while tasks wait, fair shares, and a small run that starts within 10 s beside large ones.
Nothing had measured this. And one profile with a quiet window of 8.5 hours had held a lab's only slot until someone cancelled it.

## Measuring first

The task simulator had no admission, no processors, and runs of a minute. `DeadlineDay` adds the lab's admission, which moved to the coordinator for this as `MainPool`, and runs of realistic length.
Each agent's offer comes from the production `CellCapacity`, on a model of 8 cores and 32 GiB. The model's costs are assumptions, taken from `RunModel` and [the eight agents](lab-speed.md):
a load uses 80% of the services' machine and 50% of the others. So the utilization shows that the scheduler fills what it may fill, and is no measurement of hardware.

100 agents; 28 certifications, four of them with 400 hosts; 8 `thorough` and 4 `quick` runs; then a `quick` run in each of 8 minutes. Each cell lists the seeds 0, 1 and 2.

| | Before | One agent in 8 reserved | **One in 10** (chosen) |
|---|---|---|---|
| Utilization while work waits | 78, 80, 81% | 81, 82, 78% | 80, 83, 82% |
| Jain's index of the working cells | 0.93, 0.86, 0.85 | 0.94, 0.96, 0.91 | 0.92, 0.94, 0.91 |
| Longest time without a working cell | 55, 266, 323 s | 50, 50, 51 s | 51, 51, 51 s |
| Latest start of a small run | 732, 814, 757 s | 1.5, 1.6, 2.0 s | 1.5, 1.6, 2.0 s |
| Longest small run, with its wait | 803, 898, 830 s | 110, 140, 98 s | 99, 107, 111 s |
| Latest start of any run | 740, 820, 765 s | 776, 947, 1,002 s | 863, 1,002, 995 s |
| Last verdict | 1,627, 1,685, 1,861 s | 1,800, 1,793, 2,043 s | 1,820, 1,834, 2,034 s |

The 50 s without a cell are the start of the hosts and the controls, which precede the cells. **The reserve makes the last verdict 9 to 12% later**, since fewer certifications fit into the first wave.

I had expected the shares of the cells to be the main defect, and had designed an eviction across machines. They were nearly right, so it was not built. For some minutes a run can still have twice the cells of another,
because an eviction compares the teams on one machine only. The real defects were that a small run waited behind a queued certification, and that loads could cover nearly every machine, which left some runs no cell at all.

## Options for small runs

| Option | Assessment |
|---|---|
| Let any run that fits overtake | Starves large runs |
| Backfill by the estimated start of the waiting run | The estimate of a load can be wrong by a factor of ten, and a full lab has no hole to fill. A hole beside a load has no cells |
| Preempt a main task | Loses up to 20 minutes of work for a run of one minute |
| An eighth of the runs, on as few agents as possible | Built first. On eight agents it took a whole one, so only one certification fitted instead of two. `MainLayoutTest` caught it |
| **One whole agent in ten; in a smaller lab only the hosts of one run in eight** (chosen) | Small runs overtake only into the reserve, so they never delay the run that waits |

A run is small by its estimate, and not by its steps alone: `thorough` has as few steps as `quick`, and so had the profile with the long quiet window.
The reserve is finite. On ten agents it holds two runs, and with a new one each minute the third waited 28 s.

`FairQueue` and `AgentPool` were not replaced by tasks. A running run holds its plan in the coordinator's heap, so [admission stays](tasks.md). They keep the order of the teams and the names of the agents.

## Limits

Estimates of a `certification`, on 4 and 32 cores:

| Engine | Duration | Core-hours |
|---|---|---|
| Reference, DBOS, db-scheduler, Quartz, Temporal | 79 to 94 min, 16 to 19 min | 5 to 8 |
| BullMQ with locks of 30 s | 112 min, 25 min | 7, 10 |
| db-scheduler with a lease of 5 min | 13 h, 3 h | 25, 43 |

The defaults of 2 hours and 20 core-hours admit all but the last row. Four hours would admit that one on 32 cores, but would also let a mistyped quiet window hold a small lab for an afternoon. The refusal names the key to raise.

A run is cancelled at twice its limit, since it is estimated on the idle lab and may share it. The time is a count of the scheduler's intervals in which the run has a task and the witnesses have a majority.
A deadline on the wall clock would cancel every run after a night's outage. The count is not stored, so a takeover restarts it. No agent reports a run's processor time, so only the estimate of the core-hours is limited.

## A step of the scheduler

With 100 agents and 40 runs a step took about 7 ms of a simulation's time. In a profile, 43% of that was `WorkItem.listJobs`, which built a list for each queued item. `hasJob` builds none.

## With processes

`benchmarks/lab/deadline_day.py` on 12 cores: three agents of 3 cores with `maxRuns: 3`, and 3 cores for the witnesses and coordinators. It ran twice. [The figures](../docs/performance.md#deadline-day) are from the second run.

A first trial submitted with the command line, and gave the five daemons one core. They stalled, and a correct engine was `runner_blocked`. The script now uploads through the API before the minute begins.

The first whole run was stopped with three runs unfinished, and showed a defect: eight runs worked in a lab for nine. A run counted on the agents of its admission, but its hosts where the scheduler had placed them.
One agent then had room only for hosts, and another only for a run. Both now count on the agents of the admission, and the second run had nine. The simulator had copied the defect. Without it, the table's last column becomes:
utilization 81, 84, 81%; Jain's index 0.94, 0.94, 0.92; longest small run 98, 96, 98 s; latest start 935, 976, 902 s; last verdict 1,820, 1,791, 1,998 s. On 12 agents with 5 runs, the latest start fell from 793 to 84 s.

Three runs on 3 cores are three times the default of `maxRuns`. The agents were 92% busy, and that had a price: four runs of correct `effectively-once` engines, and three the second time, were `runner_blocked` by stalls, and were rerun.
No verdict was wrong. The default stays.
