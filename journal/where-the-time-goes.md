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

**Question for stored runs.** Tasks give a run about 264 streams. With 2,000 such runs stored, on a machine that runs nothing else, do the witness's acks and the idle coordinator stay as cheap as in an empty lab?
