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
