# Running experiments faster

## Problem and roofline

`certification` took 256 s of harness time on 32 cores, against a target of 75 s. Its 2,465 experiments left 161 s after the load, with the machine 62% busy.
It now takes 176 s with 3,328 experiments. **The target is missed, and this design cannot meet it on 32 cores.**

| Resource | Needed by that run | Bound |
|---|---|---|
| Processor time | About 4,300 s, of which the main deployment takes 1,100 | 135 s on 32 cores |
| Lease waits | 3,365 experiments of about 6.5 s | 85 s on 256 cells |
| Memory | 38 GiB with 242 cells, or about 120 MiB a cell beside the main deployment's 10 GiB | 32 GiB holds about 190 cells |

Unless a row says otherwise, each figure is **one run** on an idle 32-core virtual machine, and passed. "Wait" is processor seconds spent waiting for the hypervisor.

## Profile

The reference engine's experiments start 0.64 hosts and 0.24 stores each, so most of its processes are cold JVMs. A host costs 0.17 processor seconds until it has
served a few requests, and a store 0.3. These are the cores in use during 6 s after the load, with 157 cells:

| Hosts that started in those seconds | Older hosts | New stores | Older stores | Agent | All |
|---|---|---|---|---|---|
| 2.9 | 5.9 | 4.0 | 2.3 | 3.8 | 21.5 |

In a run on 4 cores, the agent's samples were 18% reading /proc, 16% the proxy and 11% calls to hosts. A mean experiment there took 1.0 s to its point, 2.3 s
under its fault, 1.5 s to its end, and 0.8 s until the next began.

## Changes

| `certification` | Experiments | Cells | Load, s | Experiments/s after it | Harness time, s | Wait |
|---|---|---|---|---|---|---|
| Before | 2,465 | 128 | 52 | at most 15 | 256 | 5 |
| One queue; limits of 90% for jobs and 75% for cells instead of 60%; 8 cells a core; untraced experiments first; the first three changes below | 2,495 | 155 | 50 | 21 | 187 | 1 |
| More kinds of experiment; margins that shrink with the cores; the store's compilation thresholds | 3,365 | 157 | 53 | 25 | 204 | 20 |
| 70% of the open files instead of half, after the load | 3,365 | 242 | 53 | 32 | 176 | 39 |

The changes within one of those rows were not measured apart. The next ones were each undone alone, in a sample of `thorough`.

| Change | Processor seconds with it | Without it | Wait |
|---|---|---|---|
| Close scans of /proc read only new processes | 1,194 (other traffic replaced no health check) | 1,181 | 1; 1 |
| Other traffic replaces a health check | 1,181 (full scans) | 1,194 | 1; 1 |
| Stores share one RocksDB library; hosts replay no AOT profiles | Those two runs | 1,275 | 25 |
| The store's compilation thresholds are 10 times higher | 984 | 1,162 | 7; 20 |

The run with every change was its machine's first, waited 55 s and used 1,287 s, so it is no baseline, and the first three gains are within the noise of the totals.
By thread, the first saves about 0.37 of the agent's cores, and the second about 0.3 of the hosts'. A store's start alone fell from 0.67 to 0.32 processor seconds with the last.

The load was read from the JVM's bean, which ignores the affinity mask and counts niced work. Beside niced builds, a run on 6 cores kept 6 cells and ran 1.1 experiments a second.
With its own processors' counters and the first row's limits, a run on 4 cores had 23 cells and ran 2.4.

| Other runs | Cores | Experiments | Time, s | Wait |
|---|---|---|---|---|
| `thorough`, db-scheduler | 32 | 2,278 | 287 | 36 |
| `thorough`, BullMQ | 32 | 1,591, with 558 discarded attempts whose cause was not examined | 171 | 2 |
| `thorough`, DBOS | 18 | 1,861 | 246 | 22, for this and the next three rows, which shared the machine |
| `thorough`, Python example | 8 | 1,392 | 193 | |
| `quick`, reference engine | 2 | 28 | 59, 64, 60 | |
| Replays of five variants, with a quiet window of 5 s | 4 | 1 | 12.7 to 15.5; median 13.3 | |
| `quick` outside its load and quiet window: db-scheduler; DBOS | 32 | 25; 23 | 32; 40 | 0; 11 |
| The same until its load: Quartz, which was stopped in its load after 120 s | 32 | 25 | 45 | 0 |

## No gain, and wrong guesses

- **Experiments during the load** gave 174 s instead of 187 s (wait 2), but stretched the load from 50 s to 136 s. A load at a third of its rate tests less, so they still pause.
- **We blamed the scans of /proc**, of which each kill makes several. They were under 2% of the machine. The engine's own starts were a third.
- **We blamed the processor limit twice.** Smaller margins took the cells from 155 to 157. The limit on open files was what held them.
- **Higher limits have a cost.** On 3 cores, 14 cells of pg-boss starved the proxy, and 9 did not. The margins now double after a stall of the lab. That has a unit test, and was not measured.

## Not tried

- Several workflows under one crash would remove most starts. It is the only lever that we see to 75 s, but one experiment's fault could then excuse another's repeat.
- On 2 cores the witness takes about a fifth of `quick`'s processor time, and pays for each batch rather than each record. Records that no ack waits for could share batches.
- Labs of 64 cores, scaling to 16 machines, the time that a lost agent costs, and 8 runs at once were not measured.
