# Telling a displaced owner from a rerun

*T* is `takeoverTimeout`, and *S* is the stall threshold. Labels of real runs are model-labelled.

## Problem

The judge was wrong in three directions.

- It excused a repeat wrongly in [8 of 100,000 simulated histories](lease-simulator.md#wrongly-excused-repeats).
- One undetermined repeat blocks a run of over 1,000 experiments, and honest BullMQ and db-scheduler each had one.
- Real defects were blocked instead of failed: a host that restarts its running step after a connection error, and BullMQ 6.7.16.

Most of these are one question. An execution first appears after its successor has finished: is it the displaced owner, or a new claim?

## How late may an owner appear?

| Option | Result |
|---|---|
| Within *T*/2 of its release, as before | Five simulated reruns after completion were excused. db-scheduler was blocked: its owner resumed in an outage, and appeared 13 s later, after its pool's backoff |
| Within *S* | No simulated error, and 39 more of 45,453 correct steps blocked (with the first two rows of the next table). But it blocked 10 of BullMQ's 1,236 repeats on a starved machine |
| Any time, if an experiment held one of its messages between its claim and its loss | Explained all of those. Landed and then withdrawn: the message can be a read or a losing claim, so a timer's rerun 10 s later would pass |
| *S*. After such a message *T*/2, or `recoveryDeadline` if its connection also broke (chosen) | db-scheduler passes with 641 repeats. One of BullMQ's 1,236 stays undetermined, among stalls of the lab |

The plan was to record which request the owner waited for. That cannot work for db-scheduler, whose owner waits in its connection pool and sends
nothing. The simulator holds no single messages, so only real runs and unit tests cover the two longer limits.

## Each change alone

Steps that changed outcome. "Violations" and "correct" are the simulator's truth. The seeds start at 700,001, or at 1 in the last two rows.
The generator's histories changed before those two rows, so older seed numbers no longer reproduce.

| Change | Seeds | Gain | Cost |
|---|---|---|---|
| An ack proves a loss only after all of `ackTimeout`, without the 2% | 100,000 | 2 wrong excuses gone | Counted above |
| A proof takes the widest bounds of a downtime. One of 17 ms had vanished between two agents' clocks | 100,000 | 1 wrong excuse gone | Counted above |
| After a reset, a process may not restart a step that it still runs | 50,000 | 13 violations no longer pass. A copy of the blind trial's `reconnect-resume` fails | 1 violation passes that was blocked |
| A disturbed last execution may not trail a dependent step either | 50,000 | 14 violations no longer pass | None |
| One pause ends a second execution of its host only if that appears at once | | One of two BullMQ 6.7.16 steps fails | None seen |
| A long poll leaves doubt only if the successor began within *T* of the owner | 20,000 | 8 violations fail, and so does the other step of 6.7.16 | None |
| An attempt cannot precede the opening of its gate | 20,000 | 7 violations no longer pass, and 10 blocked ones fail | 1 violation passes that was blocked |
| An owner's own retry after the completion fails | | 5 more steps of that copy fail | Not simulated alone |
| A pause that outlasts `ackTimeout` after an attempt is a loss, at its end | 12,000 | 10 correct steps pass, and 1 violation fails | 1 violation passes that was blocked |
| An outage postpones a renewal as a hold does | 12,000 | 3 correct steps pass | None |

The pause rule has a second source. Node.js was stopped for 1.5 s with a `fetch` pending and a timeout of 1 s. Its response arrived after 20 ms,
and it threw `TimeoutError` in 5 of 5 tries. The rule departs from the principle that an ack which came in time is no loss, at the cost in the table.

## A held heartbeat

A held message that blocked no other was ignored for steps that became claimable after it. That failed an honest db-scheduler 12.0.0: its heartbeat for
one step was held, which blocked its only heartbeat thread, and the lease of the next step expired. Such a hold now counts from the start of the execution,
if it lasts *T*/4 beyond that. A stale worker that begins only at the release gets no excuse.

## Fresh seeds

Seeds 900,001 to 1,000,000 gave no error, halfway through these changes. Seeds 1,000,001 to 1,100,000 ran after all but the held heartbeat, and gave three.

| Seed | Step | Cause |
|---|---|---|
| 1056502 | Excused by an outage of a few milliseconds | The oracle, which is corrected. It ended an outage early by the time that the exit took to detect |
| 1051419 | Blocked instead of failed | A long poll ended just before the owner appeared, and may have been a late grant. Without that doubt, correct engines fail |
| 1098845 | Excused after 1,987 ms of a `stepTimeout` of 2,000 | The 2% tolerance, which real timers need and the simulator's do not |

## What could not be deleted

The guess was that the new records had made many exceptions unnecessary. Each was removed alone, on 50,000 seeds and the unit tests. The guess was wrong.

| Removed | Correct steps | Violations |
|---|---|---|
| Reported claims | | 74 more pass, and 235 fail no longer |
| The bound from workflow ids | 18 more pass | 46 more pass, and 151 fail no longer |
| No claim while the services are down | 12 more pass | 94 more pass |
| A last execution may not trail a dependent step | 4 more pass | 54 more pass |
| A cut-off owner cannot release its step | 4 more pass | 39 more pass |
| After an exit, another host waits for the lease | | 14 more pass |
| An outbox credits no process with two executions | | 10 more pass |
| A slow store as a fact | 1,630 blocked | 164 fewer pass |
| A step may precede its dependency's effect | 142 blocked, and 16 of BullMQ's | 131 fewer pass |
| A last execution may trail the completion by *S* | 26 blocked | 91 fewer pass |
| A held completion write | 39 blocked | 5 fewer pass |
| Long polls | **7 fail** | 43 more fail |
| A completion write during an outage | **1 fails** | 51 fewer pass |
| A pool's stale connection as doubt | None, but pools are not simulated | 74 more fail |

So rules that shared their logic were merged, from twelve to eight, and three exceptions went. The package `classifier.ownership` had 1,505 lines, and has 1,459
with the additions above and those for timers and signals. It had 1,323 in 0.2.0.

## The violations that still pass

Of 4,110 violating steps beside a fault, 824 passed and 798 do. Eleven of them were read, and the rest are grouped by their mutant and their excuse.

| Steps | Excuse | Why the records do not settle it |
|---|---|---|
| 354 | A reset, an outage or a failed attempt hit the same execution | A correct engine may release the step at once |
| 176 | An exit, a stop, a lease or `stepTimeout` ended it | Its completion write is not on record, and neither is an ungated claim |
| 117 | A step was abandoned beside a loss of any host | It entered no gate, so its claimant is unknown |
| 109 | The owner reran the body after a lost reply, before the completion was reported | A lost request looks the same |
| 42 | A paused owner went on to the next step | It may have claimed that step before the pause. The step after it fails |

Two ways to close part of the first row were rejected.

- **No takeover by any host after a reset, while the owner is at its gate.** It fails 43 more violations in 50,000 seeds. It would also fail every broker that
  redelivers on disconnection and was declared with the default `ownership`.
- **No restart by the owner after a service crash.** A store may lose a claim in a crash, and grant it to the same host again.

## Doubt that the harness made

A draining host that closes its port or answers 503 was recorded as stalled. An engine that also dropped its lease was then blocked. Any response now
counts as traffic, and so does a refused connection after SIGTERM.

## The test's bounds

Nearly all blocked correct histories have noise, which the rules must not excuse, so 96% stays the bound with noise. A new test requires 99% without noise.
Beside a fault, more than 48% of the violations must fail and fewer than 16% may pass; those were 43% and 19%. They guard the default seeds against regressions,
and are [not the rates of a large range](../docs/accuracy.md#simulated-histories).
