# What real engines cost under the experiments

## Problem

`thorough` on db-scheduler had not finished after 25 minutes on 8 cores. No cell starts while the processors are 60% busy, so
whatever an idle cell burns limits the number of cells. On 4 cores, 8 idle or starting cells reached that limit.

All figures are from a 32-core machine whose load average was 60 to 110, so times vary and processor seconds are the better guide.

## Where the time went

A sample of 8 s, with 8 cells of db-scheduler:

| Process | Cores |
|---|---|
| Hosts in their first 4 s | 0.82 |
| Agent, mostly its proxy | 0.58 |
| Other hosts | 0.51 |
| PostgreSQL | 0.45 |
| Witness | 0.20 |

## Changes

| Change | Before | After |
|---|---|---|
| Class archive: processor seconds until a host answers a status request, 3 alternating starts. db-scheduler | 0.90 to 1.07 | 0.55 to 0.65 |
| Quartz | 0.95 to 0.98 | 0.60 to 0.61 |
| DBOS | 1.02 to 1.10 | 0.67 to 0.69 |
| Temporal | 1.74 to 2.06 | 0.77 to 0.96 |
| db-scheduler's polls a second in an idle cell, by calculation. The interval kept every deployment at the rate of the largest | 100 | 12 |
| Cores of an idle Temporal server, once its scanners and its parent-close worker are off. They obeyed the 1 s expiry of long polls too | 0.090 | 0.034 |

With the first two changes, all 2,088 experiments of db-scheduler took 1,045 s and 3,500 processor seconds on 4 cores. That run had
32 cells, and its harness was patched to keep all of them busy. The gain of the polling interval alone was not measured.

## How the class archive is trained

| Option | Assessment |
|---|---|
| An AOT cache from a training class, as for the reference engine | Not built. It would need its own copy of the code that starts services, and Maven would need PostgreSQL and Temporal |
| `-XX:+AutoCreateSharedArchive` | Not built. Many hosts would write one file in the build directory, whose digest is in the certificate |
| A class list that the hosts write during `effectcert check` (chosen) | It survives a killed host. The whole check took 53 s, so it is stopped after the gate: 20 s on one core, once for each build |

## An AOT cache in place of the class list

A host was started beside PostgreSQL, ran one workflow of two steps, and was killed. These are its processor seconds on two idle cores, in three alternating starts.

| Options | DBOS | db-scheduler |
|---|---|---|
| The archive from a class list | 0.71, 0.79, 0.80 | 0.79, 0.85, 0.84 |
| An AOT cache from a recorded run | 0.62, 0.63, 0.68 | 0.66, 0.67, 0.68 |
| **The same, without replaying its profiles** | 0.49, 0.64, 0.65 | 0.62, 0.59, 0.60 |
| With compilation thresholds five times as high | 0.46, 0.53, 0.56 | 0.58, 0.57, 0.52 |
| With the interpreter alone | 0.53, 0.54, 0.46 | |
| With a young generation of 32 MiB | 0.58, 0.54, 0.62 | |

The higher thresholds were rejected: a host that then ran 3,000 steps used 4.9 and 6.5 s instead of 3.9 and 4.2 s, and a load has 200 such hosts.
`jcmd AOT.end_recording`, which is in JDK 25.0.3, ends the recording without an exit, so the hosts of `effectcert check` still do the training.

**A lab could not use the archive.** The JVM rejects one if a jar's modification time has changed, and an agent extracted each file with the current time.
A lab now gives each file of a build one fixed time, and the training gives that to the jars first.

## PostgreSQL in a cell

| Change | Before | After |
|---|---|---|
| `initdb --no-sync`: seconds until a new server runs, in three alternating starts on one core | 2.1, 2.3, 2.4 | 2.0, 2.0, 1.9 |
| The same in processor seconds, which is no real gain | 1.58, 1.47, 1.50 | 1.46, 1.45, 1.40 |
| Autovacuum visits a database of up to three hosts once a minute, not every 2 s: processor time of an idle server | 14, 17, 18 ms a second | 6, 0.9, 0.5 |
| `pg_isready` and `psql` without Debian's Perl wrapper: one start | 42 ms | 8 ms |

## What did not help

| Attempt | Result |
|---|---|
| BullMQ's imports, 0.65 processor seconds a start: `require`, `--no-opt`, `--jitless`, a larger young generation | 0.53 to 0.72 s, which is within the noise of five starts. Node.js 20 has no compile cache |
| `GOMAXPROCS=1` or `GOGC=300` for Temporal | 0.030 against 0.034 idle cores |
| Temporal's default long poll of 60 s | 0.002 idle cores, but the loser of a race would wait that long |
| A template in place of `initdb` | Not built. A new server costs 0.8 to 1.2 processor seconds, which is 1% of a run with 32 cells |
| 36 busy BullMQ cells on 4 cores, with the limit patched out | 63 lab stalls, 1,079 discarded attempts and `runner_blocked`. With the limit, 29 cells ran a third more experiments in 607 s against 769 s |

Temporal stays the most expensive: a tenth of its experiments and the load took 2,800 processor seconds, before the change above. Its load
alone takes 160 s, since the server completes about [23 steps a second](temporal-throughput.md) on a busy machine.
