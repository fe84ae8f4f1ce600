# Where the time of a certification goes

Each row is one run, sampled every 2 s with `benchmarks/lab/machine_time.py`. The machines were virtual AMD EPYC ones that ran nothing else. None of this is a comparison of alternating runs.

## One machine

**Question.** On 32 cores and 62 GiB, how far is a full-size run from its limit, and what fills the difference? Do the real engines certify with 200 network namespaces?

The **limit** is the processor time that was used before the quiet window, divided by 32. The second limit leaves out the agent, the witnesses and the coordinator, so only fewer process starts and a cheaper engine can pass it.

| Engine | Code | Outcome | Harness time | Limit | Without the harness | Steal | 0.4.0 |
|---|---|---|---|---|---|---|---|
| Reference, quiet floor 5 s | Before tasks | `pass` | 300 s | 182 s | 134 s | 0.6% | 201 s |
| db-scheduler | Before tasks | `blocked` ([cause](connection-ends.md#a-reset-a-millisecond-before-the-gate)) | 1,325 s | 850 s | 679 s | 0.4% | 1,095 s |
| DBOS | 6640c675, with tasks | Certifying `pass` | 1,159 s | 881 s | 702 s | 0.5% | 721 s |

All are within twice their limit, and all are slower than 0.4.0 was on another machine. Network and disk are the processors' time in soft interrupts and in waits for I/O.

| Engine | Stage | Starts at, s | Half done | 90% | Last | User | Kernel | Network | Disk | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| Reference | Load | 18 | 50 | 69 | 77 | 46% | 15% | 4% | 2% | 32% |
| | Experiments | 77 | 202 | 266 | 296 | 40% | 18% | 2% | 1% | 38% |
| db-scheduler | Load | 29 | 262 | 442 | 487 | 52% | 17% | 5% | 1% | 25% |
| | Experiments | 487 | 968 | 1,238 | 1,317 | 41% | 18% | 2% | 1% | 38% |
| DBOS | Races | 25 | | | 165 | 39% | 15% | 3% | 1% | 40% |
| | Load | 165 | 352 | 481 | 513 | 49% | 22% | 7% | 1% | 20% |
| | Experiments | 525 | 864 | 1,086 | 1,111 | 64% | 21% | 2% | 1% | 12% |

In db-scheduler's load, the median second had a median ack of 10 ms and a p99 of 43 ms.

| What the machine did or waited for | Evidence |
|---|---|
| **File descriptors.** The cells stopped at 108 to 114 of 256, with 38% of the processors idle | The agent had 14,433 descriptors, 12,405 of them sockets, and adds no cell above 70% of its limit of 20,000. The namespaces' spare sockets were new. Memory, the first guess, was at 24 GiB for the reference engine |
| **Process starts.** Hosts used 10,719 of the 14,165 processor seconds that DBOS's experiments had on record | That commit also lacked the adapters' class archives, which the mount namespaces had broken. Starts were 35 to 55% slower |
| **DBOS's last races.** From 70 s to 165 s the main deployment delivered under one effect a second, and the load waited | The 1,100 proven races had ended at 70 s |
| **The load's pacing.** It leaves 20 to 32% idle, in which no experiment starts | Cells would make noise for the load |
| **The tail.** The last tenth of the load takes 8 to 45 s, and that of the experiments 26 to 79 s | A last fault must run out its lease. db-scheduler waited about 45 s for its last experiments alone |

**db-scheduler's load misses the detection power of 95%.** Of the synthetic duplicates, 92.2%, 91.7% and 90.5% would have failed, and under 0.1% passed. Some host waited for the store during 140 of the load's 458 s, and
more than 20 hosts in episodes of 58 s in all. Many episodes begin with a fault, so a held host's row locks are one suspect. Others, of 0.3 to 2.9 s, have no fault. They come in bursts, which the pacing cannot prevent. The cause was not found.

A second run of db-scheduler, on d771e6c0, had the same power: 92.4%, 92.0% and 91.1%. It reached no true verdict, because its agent crashed five times on [machine code for another processor](launcher.md#machine-code-in-the-aot-cache). That showed three things:

- On one machine no cell seals before the queue is empty, so one crash cost all of about 1,900 experiments.
- The crashed agents' data directories stayed, and filled the disk.
- After six losses of one item the run was aborted, and its verdict was `blocked` as `work-skipped`. The record of the skipping replaces the findings about missing work, whoever caused it.

## Eight agents

The lab had eight 8-core agents, three 4-core witnesses and one coordinator, with TLS and a round trip of 3 ms or more. Its network passes through tunnels that use the machines' processors. The agents lost 5% of their time to the hypervisor.

**Question.** With tasks, does DBOS pass within 600 s, and what does one agent at a quarter of its speed cost? One machine cannot show the tunnels' cost or the placement.

It passed with seed 2 and a quiet floor of 10 s on commit d771e6c0, in a harness time of **928 s**; 0.4.0 took 2,786 s. The agents' 32,400 processor seconds give a limit of 505 s. The slow agent was not tried, since no workflow moves away from one yet.

| Stage | Starts at, s | Half done | 90% | Last |
|---|---|---|---|---|
| Load | 112 | 534 | 823 | 914 |
| Experiments | About 40 | 407 | 655 | 683 |

| Machine, during the load | User | Kernel | Network | Disk | Idle | Steal | Engine's services | Hosts | Agent |
|---|---|---|---|---|---|---|---|---|---|
| PostgreSQL and 50 hosts | 32% | 33% | 6% | 0% | 18% | 10% | 2.0 cores | 1.6 | 1.9 |
| 50 hosts | 21% | 17% | 3% | 0% | 54% | 6% | 0.1 | 1.8 | 1.2 |
| Only cells | 45% | 16% | 1% | 0% | 35% | 2% | 0.2 | 3.3 | 1.1 |
| A witness | 6% | 13% | 3% | 5% | 69% | 3% | | | |

**The load is the whole tail, and one machine bounds it** at 2,500 effects a second. PostgreSQL gets a quarter of that machine. The three other machines with hosts idle half of the time and start no experiment, and the four with cells
are idle from 683 s on. What stands in the way, in order:

1. The services share their machine with hosts, because the faults of the services are anchored in host group 0.
2. The agent there uses 1.9 cores. In a sample of the earlier run, 0.9 of them were the sandbox's resource monitors, with 2,500 processes.
3. Hosts fill the fewest machines, so half of the lab carries none.

An earlier run, on 2e4de941, was cancelled in its load at 1,650 effects a second. Three changes between the two aimed at speed, and their gains were not measured apart: no cell starts beside the services, the tunnels share connections, and the slowest races are spread
over the host groups. The load began at 219 s before, and at 112 s after.

## Twenty runs at once

**Question.** With twenty different builds at once on those agents, half of them broken, does each get its true verdict, and how busy do the agents stay? One machine fits two or three such runs.

On 2e4de941, all ran the whole of `thorough` with seed 1, as one team: 18 small engines with a defect of production or its fix, BullMQ on Sentinel, and db-scheduler with asynchronous commits. The last ended after 25 minutes.

| Expected, model-labelled | Runs | Got |
|---|---|---|
| `fail` | 11 | 11 |
| `pass` | 9 | 8. One was `blocked`, since its restarted hosts send other requests than the traced ones. [Traces on restarted hosts](upgrades.md) fix that, as a 15% sample showed |

The agents were 33% idle and lost 6% to the hypervisor, and the agent process used 21%. A run started 200 to 420 cells for its 1,300 to 3,200 experiments, so starts and quiet windows are a large share. Runs of one team go one after another, and one that
waits for cells shows the stage `starting`. At this profile's 4,000 effects, the replicated engines' loads convict little: for one, only 35% of the concurrent synthetic duplicates would have failed, and 10% passed.

## Stored runs

**Question.** Tasks give a run about 264 streams. With 2,000 such runs stored, on an 8-core machine that runs nothing else, do the witness's acks and the idle coordinator stay as cheap as in an empty lab?

| `benchmarks/lab/stored_runs.py`, alternating, at 30,000 effects a second | Empty | 528,000 streams |
|---|---|---|
| Ack p99, ms | 5.6, 13.7, 5.8 | 24.9, 3.9, 6.2 |
| Ack median, ms | 1.5, 3.3, 1.6 | 1.4, 1.4, 2.1 |
| From a witness's start until it is current, s | 4 | 220 to 243 |

The medians of the p99 differ by 7%, but the runs scatter by far more, so this does not establish the 20%. The idle coordinator used 0.037 cores; the registry listed the 2,000 runs but not the linked streams, so that is a lower bound.
**A restart is the real cost:** each witness had 1.6 million files, and needed four minutes.

## With batches

Single runs on 32 cores, on dcf836ac unless stated. The certifications had a quiet floor of 5 s.

| Run | Outcome | Load, from and to, s | Experiments end, s | Harness time | Processor seconds |
|---|---|---|---|---|---|
| DBOS, `certification` | `pass`, power 99.95%, 99.7% and 98.7% | 65 to 320 | 544 | 564 s | 14,823 |
| db-scheduler, `certification` | Stopped at 870 s, with 5,841 of 6,096 experiments | 30 to 363 | | | 20,648 |
| db-scheduler, `thorough`, seed 11 | `pass`, power 99.7%, 96.7% and 93.8% | 14 to 26 | 375 | 424 s | 7,711 |
| The same, seed 12, on a2060efd | Stopped at 604 s, in its reporting | 13 to 27 | 373 | | 7,723 |

Two times are unexplained. The quiet stage of the last two runs took 77 and 224 s, for a window of 30 s. And the two finished commands took 44 and 95 s longer than their verdicts' total time.

## The last series of 0.5.0

`benchmarks/runs/measure.py` ran these on virtual machines of 32 cores, one run at a time. Only its summaries were kept. A stage's figures are its wall seconds, and the whole machine's processor seconds.
The first six ran on 86c08f376, and the next three on 1d2198683, before the cells' data was deleted in parallel.

| `thorough` | Seed | Harness time | Experiments | Quiet; its window | Reporting | All processor seconds | Steal, s | Peak GiB |
|---|---|---|---|---|---|---|---|---|
| DBOS | 7101 | 214 | 146 / 3,793 | 34 / 174; 15 | 42 / 48 | 4,856 | 31 | 31.6 |
| pg-boss | 7102 | 413 | 371 / 6,171 | 32 / 13; 30 | Stopped after 6 | 6,786 | 23 | 26.3 |
| db-scheduler | 7103 | 526 | 355 / 6,669 | 174 / 68; 30 | 72 / 73 | 7,153 | 286 | 33.9 |
| DBOS | 7104 | [Stopped at 400](bug-message-of-a-new-process.md) | 356 / 4,127 | | | 4,876 | 134 | 31.6 |
| pg-boss | 7105 | [Stopped at 450](bug-cells-outgrow-descriptors.md) | 204 / 5,980, and then 207 / 5,797 | | | 12,350 | 61 | 27.8 |
| db-scheduler | 7106 | 534 | 353 / 6,828 | 183 / 66; 30 | 87 / 84 | 7,306 | 12 | 35.3 |
| DBOS | 7104 | 296 | 212 / 4,657 | 40 / 177; 15 | 33 / 39 | 5,547 | 1,652 | 29.6 |
| pg-boss | 7105 | 394 | 350 / 5,385 | 32 / 14; 30 | 61 / 60 | 6,010 | 38 | 26.6 |
| db-scheduler | 7107 | 559 | 355 / 6,954 | 203 / 86; 30 | 83 / 80 | 7,533 | 217 | 35.4 |

**The time after the verdict** was the stage `reporting`, on one core. The wrong guess was that it grew with the explained repeats: one thread deleted the data of all cells.

**db-scheduler's long quiet stage is still unexplained, but it is not a long window.** With seed 7107, no cell took over 40 s from its last experiment to its seal. Two experiments took 162 and 143 s, where the next took 69 s.
The longer one crashed a host at a gate after a settled step, and its workflow completed only after 160 s. The summary did not show when it began. The certification's quiet stage took 505 s for a window of 310 s, and its estimate stood at 316 s for over two minutes,
so some task had not begun its window although every experiment was counted as finished. A cell that restages such a slow fault would fit both. That is a guess.

**A wrong method.** The first timeouts were set from a guess, and the logs were discarded. So the two most informative runs left neither a verdict nor a cause.

On 4ff846ce9, DBOS (seed 7108) and pg-boss (7109) shared the machine on 14 and 18 cores, and passed in 397 and 490 s. Their reporting took 8 and 10 s.

### The reference engine against 0.4.0

These are certifications with a quiet floor of 5 s, alternating, on seeds 7201 to 7203. All passed. Memory is the growth of the whole machine's used memory, which includes the kernel's.

| Commit | Harness time, s | Load, s | Experiments after it, s | Processor seconds | Peak GiB | Steal, s |
|---|---|---|---|---|---|---|
| 3963a685, which is 0.4.0 | 214, 199, 196 | 67, 62, 61 | 115, 117, 115 | 4,994, 4,793, 4,713 | 35.7, 36.2, 36.1 | 129, 18, 6 |
| 4ff846ce9 | 192, 212, 212 | 46, 49, 48 | 129, 146, 145 | 4,055, 4,315, 4,291 | 25.9, 24.8, 25.3 | 3, 3, 3 |

The medians' ratio is 1.06, within the runs' range, where 0.5 was required. **The gain of 0.77 in [batches](batches.md#time) was against a slower commit of 0.5.0, and not against 0.4.0.** The races and the load are about 20 s faster.
The experiments after the load use about the same processor time as before, 2,904 against 2,831 s, and keep 20 cores busy instead of 24.

With seed 7203, 132 of 3,657 distinct experiments had an action that 0.4.0 lacks, or a loss of power. They took 557 of 14,050 cell seconds, with a batch's time divided equally among its experiments.
Store errors were 83 of them, and losses of power 34. Without them the run would take about 206 s; that is calculated, not measured.

### What prevents each target

| Target | Measured | Measured bound | What would have to change |
|---|---|---|---|
| Reference engine, 100 s | 212 s | 4,291 processor seconds, or 134 s | The experiments must cost less. [Batches](batches.md#time) lists the calculated gains |
| DBOS, 360 s | 564 s | 14,823 processor seconds, or 463 s | The [load](engine-loads.md#the-engines-own-rates) alone needs 208 s with no idle time |
| db-scheduler, 700 s | 1,409 s on 26 shared cores | A run that was stopped at 96% of its experiments had used 20,648 processor seconds, or 645 s on 32 cores. The complete run's samples, which miss short processes, have 18,172, or 699 s on its 26 | **The bound alone does not exclude this target on 32 cores,** but leaves under 8% for idle time. The load and the experiments run one after the other, and the quiet stage loses 195 s |
| DBOS on eight agents, 400 s | 1,094 s | 515 s on the machine with the store | A larger machine for the store, without hosts |
| db-scheduler's `thorough`, 160 s | 534 s | 7,306 processor seconds, or 228 s | The experiments are 93% of that, at 2.2 processor seconds each, and keep only 60% of the cores busy. The longest took 162 s by itself |
| 80% of an engine's own rate | 56% and 66% | 67% for DBOS, with no idle time | The agent and the witnesses would need 580 µs for an effect, instead of 1,011 |
| Default leases | Not measured | None measured; [the critical paths](long-leases.md#the-critical-path) are calculated | |

Time ran out before DBOS's certification on the final code, BullMQ's default locks and the run of 1,000 hosts. One agent needs 40,512 file descriptors for those hosts, and these machines allow 20,000, so it needs at least three agents.

### The witness and the judge

Three rounds on 1d2198683, in thousands of effects a second. The last column is the time for which the machine's processors waited for the hypervisor during the round, of about four minutes.

| Round | Witness | Pipelined | SOFAJRaft | Kafka | etcd | p99 at 30,000 a second, ms | Waited, s |
|---|---|---|---|---|---|---|---|
| 1 | 279 | 180 | 141 | 68 | 20 | 27.1 | 841 |
| 2 | 427 | 551 | 297 | 196 | 20 | 4.8 | 173 |
| 3 | 173 | 287 | 259 | 145 | 30 | 5.8 | 152 |

Version 0.1.0 had medians of 352, 537, 280, 137 and 27, and a p99 of 3.4 ms, on another machine. The best round matches those rates. The two versions did not alternate, so this neither shows nor excludes a regression.

`bench judge` printed no figure in any round. A small run showed why: it expects the profile's steps, but generates 144 more, which fits the plan's closing workflows. No test ran that command. It now counts the plan's steps, and `BenchTest` runs it.
