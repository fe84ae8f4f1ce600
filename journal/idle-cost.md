# What waiting costs

## Problem

The agent, the witnesses and the coordinator used 20 to 26% of a certification's processor time, much of it for cells that only waited for a lease.

## Profile

`perf` sampled a run of the reference engine with 12 cells on 4 cores, during its experiments. The figures are milliseconds of processor time a second, of 3,100 in all.

| Where | Time | Of which |
|---|---|---|
| Hosts and stores | 1,420 | Mostly the starts of JVMs |
| The harness's JIT compilers | 550 | A fixed cost, which a full run spreads over far more work |
| Witnesses, otherwise | 430 | Three syncs for each batch, and most batches had one record |
| The agent's event loops | 205 | Timers, health checks, canaries, and batches |
| The agent's virtual threads | 212 | 39 for reading `/proc` in search of orphans |
| The proxy | 106 | A fifth for connections that a crashed store refused |
| The slowdown probe | 40 | The same for any number of cells |

The profile is flat. A sparse event costs several times its work, since it wakes a thread whose caches are cold. So the changes remove wake-ups, and no observation.

## Changes

| Change | For each cell, by calculation |
|---|---|
| The witness writer has a timer only while something is pending | 200 fewer timers a second. An idle writer also stops probing a slow shard |
| Periodic timers expire at multiples of their period | The cells share about 100 wake-ups a second, which each had for itself |
| A health check completes on its event loop | One virtual thread and one exception fewer for each check |
| Only an adopter's first thread is searched for orphans | The kernel gives them to that one. Init and the coordinator had over 100 threads, and each kill searched several times |
| In a cell, an event waits up to 250 ms for the next request's batch | The order of the records stays, so an ack still follows the storage of all earlier events |

They were measured only together. The old and the new version ran 56 scenarios at the same time on the same 4 cores, which that saturated.

| Processor seconds until the quiet window, without running compiler threads | Before | After |
|---|---|---|
| Agent | 52.9, 53.4 | 33.1, 43.7 |
| Six witness nodes | 53.9, 55.0 | 43.4, 46.3 |

The old version added more cells and repeated attempts, so a part of the difference may be that work. With so few cells, the quiet window showed no clear gain:
the agent used 320 and 345 ms a second before, and 310 and 237 after. The gain that grows with the number of cells was not measured at full size.

## The proxy is near its roofline under load

In DBOS's load, at 6,400 messages a second on 4 cores, the proxy used 46 µs for a message. A minimal relay in C needs 32 µs for sparse messages.

| Part | µs |
|---|---|
| The kernel: a read, a write with the receiver's TCP input, and two wake-ups | 31 |
| Netty, the JDK and libc | 10 |
| Framing and all observations | 5 |

The earlier figure of 213 µs is that of an idle cell on a busy machine, with its timers counted. Another transport could save a part of the 10 µs, under 2% of that load, and was not built.

## The sandbox's gauges

With 2,500 sleeping processes, counting threads took 86 to 106 ms from `status`, and takes 24 to 41 ms from the link count of `task`. A faster parser left the memory gauge at 105 ms, since the kernel's formatting dominates.
That gauge counts a database's shared buffers once for each process, and traverses every page table when the sum exceeds the limit. It now first caps the sum at the whole machine's usage.

## Not changed

| Option | Why not |
|---|---|
| Fewer health checks or canaries | Their intervals are the margins of the stall threshold and of `canaryLapse` |
| C1 alone in the witnesses | It [slowed the load](run-speed.md) |
| One reusable socket for readiness polls | Under 1% of the profile |
| The reference engine's JVM options | They would end its comparison with earlier releases |

## At full size

One certification of the reference engine on 32 cores, with all of the above and with batches, had a peak of 23.4 GiB and 234 cells. Its experiments took 134 s and 2,630 processor seconds.

| Process | Processor seconds | Where they go, by calculation | Change |
|---|---|---|---|
| Stores | 600 | 731 starts at 0.32 s are 235 s. The rest is about 15 ms a second in each cell, for the hosts' polls and heartbeats | None. Only fewer cells, fewer restarts or the engine's own JVM options lower it |
| Coordinator | 120 | The small profile, scaled to these items and cells, gives about a third each for progress reports, the scheduler's coverage, and prefetches of evidence | An item's hash is that of its id, not of all its jobs. A run with 160 tasks or more reports twice a second, not ten times |

The coordinator's changes were not measured, and can save at most 80 s. Prefetching cells less often could save up to 30 s, but would delay a provisional violation.
The file descriptors of a cell were not reduced.
