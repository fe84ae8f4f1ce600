# Clock faults

## Problem

Public reports have duplicates up to 3 hours after completion, which no quiet window sees. Engines also order records by their hosts' wall
clocks, and all hosts of a run share one clock.

## Shifting a clock

| Option | Result |
|---|---|
| A time namespace | Not tried: it has no wall clock, and its offsets are fixed at creation |
| A preloaded library of our own | Not built. It could wake sleeping threads, but needs a C compiler and upkeep for each libc |
| A clock in the SDKs | Not built. An engine does not ask its adapter for the time |
| libfaketime 0.9.10 | Chosen, for cells that run nothing else. As installed it broke three of five runtimes |

| Runtime | Failure, in one trial each | Remedy |
|---|---|---|
| Python 3.11 | `time.sleep` fails or hangs, because `clock_nanosleep` shifts a monotonic deadline even if that clock is real | The run's copy of the library does not export that function |
| Redis 7.0 | It never starts: jemalloc reads the clock while libfaketime allocates | libc is preloaded too, so its `malloc` is used. Another order of libraries did not help, nor did hiding `clock_gettime` |
| JDK 25 | No timed wait ends under a faked monotonic clock | `FAKETIME_FORCE_MONOTONIC_FIX` follows the mode |
| All | Each SIGKILL leaves two files in `/dev/shm` | The copy has an invalid semaphore name, which the library tolerates |

Editing two strings of a copy is crude. The alternative for Python was a `sitecustomize` that replaces `time.sleep`, which helps no other language.

Under a faked monotonic clock, Python's `Event.wait` never times out, so heartbeats would stop and a correct engine would repeat steps. An empty
offset file changes no clock, so the workflow runs on real time and only the jump fakes it. The monotonic clock then takes the wall clock's
value, decades ahead. Node.js fires an hourly timer. Python's threads hang after one more iteration, so a second cell jumps only the wall clocks.

A JVM thread that is parked for an hour stays parked. `FAKETIME_WAIT_MS` would end every timed wait early, also before the jump, where that
could look like an ack timeout and invent a duplicate. It was not used. A host restarts after the jump instead, and the certificate states the gap.

## Proof

A `Date` header would cover only some hosts, and `SELECT now()` only one service. The library reads a process's offset file only inside a clock
call, so the file's access time is the proof for every program. `/proc/PID/maps` also has to show the library in each process of the group,
because a wrapper script could read the file for a static child. Wrong guess: Temporal's server is not static. It loads the library and never calls it.

## What a correct engine may do

db-scheduler and Quartz compare leases with their hosts' clocks, and document that those must agree. A skew beyond the lease would need a
new kind of loss, which would excuse every repeat of its experiment. So the judge has no clock rule, and the faults stay within what every engine must survive:

- A skew is an eighth of `takeoverTimeout`. With the step back, that is the quarter that counts as far below a timeout. It joins no pause, hold or `stepTimeout`.
- Under `exactly-once` a lost lease permits nothing, so there the skew outlasts the lease.
- A jump waits one heartbeat time after completion, and its cell gets no further request, so retention may end.

The price: a defect of an `effectively-once` engine that needs a larger skew is not found.

## Results

| Engines | Runs | Result |
|---|---|---|
| 3 broken variants and 2 correct ones | `selftest --seeds 5` | 25 of 25 as expected |
| BullMQ, db-scheduler, Quartz | All 10 experiments, once each | Pass, and all landed. Three experiments also landed in a lab's sandbox for each of the first two |
| Temporal | All 6, once | Pass. The skews landed, and the jumps are reported as not covered |
| DBOS, the Python example and 7 correct Python engines | Both jumps and one skew, by `replay` | Pass. One idle host read no wall clock in two replays, so hosts now get a health check meanwhile |

Clock experiments run one at a time, to share a cell. The first scheduler still counted the waiting ones as queued, so the pool kept starting cells for
them: 88 in one run, against 4 or 5 now.
