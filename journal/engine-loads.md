# The load of a real engine: its noise and its bound

## Problem

At full size, only 92%, 92% and 91% of db-scheduler's synthetic duplicates would have failed, and [the cause was unknown](where-the-time-goes.md). The loads of 2,000,000 effects took 460 s for
db-scheduler and 350 s for DBOS, with a fifth of the processors idle. Nobody knew what the engines could do without the harness.

**Method.** Unless a row says otherwise it is **one run** of 200 hosts and 240,000 steps with eight faults, seed 7, on 32 virtual cores that ran nothing else. Rates and processor times cover the
part from 20% to 80% or 85% of the effects. A host runs only 1,200 steps in such a load, so its rate still rises at the end. `pg_stat_activity` was sampled four times a second.
Most rows change several settings, since time on that machine was short. So few gains are known alone, and none has three runs.

## db-scheduler's bursts

In the samples with ten or more statements older than 100 ms, the sessions waited for these, on average:

| Wait | Statement | Sessions |
|---|---|---|
| `transactionid` | The update that completes a step | 106 |
| `LockManager` | The poll | 26 |
| Idle in a transaction | The poll | 19 |

No wait for the disk, the WAL or a relation's extension was among the first four in any run. The chain is this:

1. `FOR UPDATE SKIP LOCKED` follows a row to its newest version and locks that, even if it then finds the row picked. So a poll also locks rows that other hosts are running, until it commits.
2. Their updates wait for it, and hold snapshots meanwhile.
3. A poll reads every row version that any snapshot can see: 1,800 index entries for at most 5 rows. A slower poll overlaps more picks, which leads back to 1.

Three things start it:

| Cause | Evidence | Change |
|---|---|---|
| Many hosts poll at once | Without the harness the rate is 6,100 at 200 workflows in flight, 5,200 at 400 and 3,900 at 800. The pacer went up to 620 | 25 threads a host at 200 hosts, so a poll picks more. The pacer returns to a limit with noise by 3% an interval, not 10% |
| A paused or partitioned host is inside its poll's transaction | The two largest bursts, on 29 and 27 hosts, came when an idle transaction was 13,800 and 7,700 transactions old. In another run one kept 10 hosts waiting for 5 s | `idle_in_transaction_session_timeout` is 2 s, not 5 s |
| `ANALYZE` holds a snapshot | It ran every 2 s. On an idle server it takes 7 ms for 5,000 rows, 57 ms for 45,000, and 125 ms for the steps' table. That fits a short load's better power, but no sample showed it | No statistics, and index scans only |

| Polling, threads | Other settings | Effects/s | Polls for each step | Index entries for each poll | Power |
|---|---|---|---|---|---|
| Transaction, 5 | As before | 4,518 | 0.42 | 1,800 | 98.9, 98.1, 96.8 |
| One statement, 5 | Index scans only | 5,621 | 0.43 | 435 | 100, 99.7, 99.2 |
| Transaction, 10 | Also huge pages, a heavier agent, 13 connections | 5,012 | 0.25 | 2,000 | 97.6, 96.3, 95.1 |
| One statement, 10 | The same | 5,585 | 0.25 | 915 | 99.9, 99.4, 97.9 |
| Transaction, 24 | The same | 6,394 | 0.12 | 2,100 | 99.8, 98.7, 94.3 |

Polling in one statement is db-scheduler's default on PostgreSQL, and no held host can keep its locks. It was not chosen: it is other claim code with fewer messages, so `engine.yaml` would get fewer experiments.
The pool stays at 8 connections, since 13 gave 2,800 sessions, whose descriptors the cells need. Cells keep 5 threads.

The judge is unchanged. The waits are real, and a step whose host could not write its completion is rightly in doubt.

## Where an effect's processor time goes

| µs for each effect, user + kernel | DBOS | db-scheduler | BullMQ |
|---|---|---|---|
| Hosts | 1,862 + 599 | 1,651 + 301 | 3,063 + 455 |
| Store | 619 + 338 | 1,598 + 577 | 355 + 129 |
| Agent: proxy | 428 | 371 | 401 |
| Agent: gateway and calls of hosts | 215 | 226 | 346 |
| Witnesses | 253 + 151 | 259 + 140 | 327 + 273 |
| Effects/s | 5,248 | 4,518 | 1,969 |
| Idle | 21% | 22% | 63% |

- **DBOS** makes four round trips to PostgreSQL for each step. A host costs 2.5 ms for them at 200 hosts, and 1.1 ms at 24 hosts on four cores. Compilation is 9% of that. The profile is flat, so cold caches are the likely rest.
- **The idle fifth was not the pacer's.** With a fixed 1,600 workflows in flight, 17% stayed idle. The proxy's eight threads were never asleep: they ran for 0.41 ms of each effect and waited for a processor for 0.91 ms,
  because the agent's session weighed as much as one host. At nice −10 they waited for 0.84 ms, and at −19 for 0.29 ms.
- **BullMQ is bound by Redis's one thread,** at 0.48 ms and four Lua scripts for each effect. The start of a workflow is one transaction with a script for each step.
- Status polls and netfilter were too small to show: no function of either reached 0.3% of the samples.

## Tried for DBOS

| Change | Result | Kept |
|---|---|---|
| Platform threads (`-XX:-VMContinuations`), 24 hosts on four cores, without the harness, two pairs | A host's µs: 901 and 946, against 1,129 and 1,264. Effects/s: 2,258 and 2,122, against 2,003 and 1,749 | Yes |
| One carrier thread and system pollers, the same, one run | 1,045 µs. A host that loads classes could not answer a health check | No |
| Huge pages for the hosts | No gain at 24 hosts. At 200, a host's user time fell from 1,862 to 1,619 and 1,569 µs. What they cost thousands of starts on a fragmented machine was not measured | No |
| At least 5 ms between a stream's batches | Witnesses 278 µs against 335, at a higher rate: under 2% of an effect | No |
| A fixed 600 in flight, with nice −19 and the three rows above | 7,238 effects/s with 13% idle, but too much noise in 51 of 53 intervals | No |

## At full size

This is db-scheduler's whole load with its 60 faults and 500 races, without experiments, and with all the changes above and the [agent's weight](agent-starvation.md).

| Target of noise | Load | Power | Seconds with a wait on over 20 hosts |
|---|---|---|---|
| 3%, before these changes, on another machine | 458 s | 92.2, 91.7, 90.5 | 58, as whole episodes |
| 3% | 304 s | 96.6, 95.5, 93.1 | 13 |

**The wrong guess was that the three causes were all.** The remaining bursts were no closer to faults than chance, and had the same lock waits. They came at 500 to 900 workflows in flight, where
the pacer had gone because its target allowed them. The meter also counts too little: it caps an interval at 25%, and looks back 1.2 s, while a step settles only after `takeoverTimeout`.
So the target is 1% under `effectively-once`. Under the other guarantees noise excuses no repeat, and it stays at 3%.
That target has no row here. If faults alone cost 1% and the rest follows the target, the power after completion is about 97%.

## The engines' own rates

`benchmarks/load/run-direct` gives the rate without the harness. Both columns are from one machine, with the changes above, and leave out the first fifth of the load.

| Engine | Steps | Without the harness | With it | Share | Power |
|---|---|---|---|---|---|
| DBOS | 480,000 | 14,351, at 600 in flight | 8,065, at about 260 | 56% | 100, 99.9, 98.9 |
| db-scheduler | 360,000 and 2,000,000 | 10,837, at 500 | 7,175, at about 680 | 66% | See above |
| BullMQ | 96,000 | 2,383, at 25 and then 100 | 2,689, at about 110 | All of it | 100, 98.9, 97.3 |

Before the adapters' changes, on another machine and with 240,000 steps, DBOS reached 9,850 without the harness and db-scheduler 6,100. With it they reached 5,248 and 4,518, which is 53% and 74%.
**The shares have not grown, so the gains are the adapters' or the machine's, and the aim of 80% is missed for both.**
BullMQ's run ended `blocked` as `recovery-not-observed`, probably because its profile had no scenario with a pause or a partition. That was not examined.

The processors bound DBOS:

| µs for each effect | Without the harness | With it |
|---|---|---|
| Hosts | 1,175 | 1,490 |
| PostgreSQL | 758 | 827 |
| Agent, or the stub | 74 | 658, of which the proxy has 432 |
| Witnesses and coordinator | | 353 |
| Sum | 2,007 | 3,328 |
| Idle | 10% | 13% |

With no idle time at all, that sum allows 9,600 effects a second, which is 67% and a load of 208 s. A share of 80% needs a sum of 2,510 µs, so the agent and the witnesses could have 580 µs even if the engine
got no slower beside them. The proxy's eight messages alone cost 256 µs in a [minimal relay](idle-cost.md), at 32 µs each. A load of 170 s has the same budget.
