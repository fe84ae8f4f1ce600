# Testing the lease that an engine ships

## Problem

Six of twelve popular engines have a default lease above 5 minutes, which every profile refused with exit 64 and no remedy. The adapters declare 2 to 7.5 s, so no pass covered a shipped timeout.
The targets were `thorough` on 32 cores within 10 minutes for BullMQ's 30 s locks, and within 90 for db-scheduler with a lease of 5 minutes.

Faster clocks were ruled out beforehand: they shrink undeclared timeouts too, and once showed a violation that a lower rate did not.

## What broke

| Found by | Defect | Change |
|---|---|---|
| Reading | The bounds | 6 h for the lease, and 12 h for `recoveryDeadline` and `redeliveryHorizon`, which stays below the clock jump of a day. A profile with lower bounds still certifies, so stored ones do |
| Reading | A schedule has at most 1,000 ticks. They could end before the recovery, already with a lease of 2 s and a deadline of 15 minutes | The period grows until they outlast it. Beyond a deadline of 80 minutes no cron period does, so `schedules` is refused there |
| A run | **A fault "for longer than a lease" was not.** It lasted 1.5 × `takeoverTimeout` and a stall threshold. That setting is the lease less its renewal interval, so BullMQ's lock of 30 s was held for 23 s. A partition of db-scheduler for 376 s brought no takeover | The hold is at least twice `takeoverTimeout` and the settle time, up to `recoveryDeadline` |
| A run | The load paused the cells, and it waits three leases for its faults. After 100 s, BullMQ had begun one of nine traces | Cells work beside a load while half of the processors are idle |
| Reading | Each new cell observed idle traffic for a lease; eight experiments ran in a row on a special cell; a batch ran its 13 rounds in a row | Cells share that observation, special cells are added, and a batch passes on its later rounds |
| Reading | The trace of a fault held the next step for a heartbeat, although it keeps only the points of the recovery | No such hold. That saves three leases in the longest traces |
| Reading | 8 cells for each core, which assumes busy ones | `run` allows up to four times as many. Processors, memory and descriptors still limit them |

The first version of the longer hold applied only above 6 s, to spare the short leases. That was a threshold which traded coverage for time, so one formula now serves all.
It lengthens such a hold from 3.5 to 4.25 s for BullMQ's `engine.yaml`, and from 7 to 8.5 s for db-scheduler's.

**Wrong guess:** that fixed timeouts would break. The gate's wait, the proxy's holds and the stall timeout all follow the manifest. Ten scenarios and the load of `quick` ran on db-scheduler's 5-minute lease for 2,383 s.
All landed at their first attempt, and no repeat was unexplained. The run was `blocked` only as `partition-recovery`, since its filter had left out the partitions that await a successor.

## The critical path

T is `takeoverTimeout`, L the time until a takeover, R `recoveryDeadline`, and H `redeliveryHorizon`. L, R and H are each about one lease. These figures are calculated.

| Stage | Duration | BullMQ: T 15, L 30, R 36, H 33 | db-scheduler: T 250, L 325, R 410, H 405 |
|---|---|---|---|
| Idle traffic | The expiry time | 30 s | 410 s |
| The trace of a crash, three times | 3 (L + T); it was 3 (L + 2 T) | 135 s | 1,725 s |
| The longest pair, once | L + T + R + the expiry time | 111 s | 1,395 s |
| Quiet | 3 H, or 4 H with long polls | 132 s | 1,215 s |
| **Sum** | About 13 leases | **408 s** | **4,745 s** |

So unlimited cells would meet both targets. With 256, the [estimate](estimates.md) for batches of 64 is 12 minutes for BullMQ and 144 for db-scheduler: their cells have more work than that path.
**Neither target was measured, and by this estimate db-scheduler's is missed.** The estimate assumes eight workflows in a round; BullMQ has room for 32, and db-scheduler for five.

What bounds the cells is their idle cost. On two cores of a busy machine, 11 waiting BullMQ cells used both: 0.64 for the agent, 0.57 for the hosts and 0.42 for the witness.

## Not built

| Option | Gain | Why not |
|---|---|---|
| Cap the holds at `recoveryDeadline` if that is below 1.5 T | 30% for a lease that is renewed often | A deadline that is declared too low would then hide a lost lease |
| The three runs of a trace on three cells | 2 (L + T), or about 3.5 leases | Requests of a connection's first use show only in a second run on the same cell |
| End a traced hold at the first heartbeat | Up to 3 T | It would lose the points of slower periodic tasks |
| Settle a step for T in place of the expiry time | About 5% of the work | The same hold tests a slow step |
| Ignore short stalls in a long quiet window | None on an idle machine | A stall of 2 s restarts a window of 14 minutes, but the window is never traded for time |

Samples under `nice` beside compilers, at a load average of 160, landed no experiment in eight minutes: an attempt that lasts a minute is almost sure to meet a stall.
