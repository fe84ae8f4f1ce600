# Raft on disks that may be old

## Problem

Raft assumes that a disk keeps what it fsynced. If a verdict is committed on A and B, and B returns with an old disk while
A is down, B and C elect a leader that has no verdict. With `RecoveryGuard` disabled, `RegistryFaultTest` shows it: the
registry answers in that state, for an old disk and for an empty one.

## Options

Only the last was built; the others were rejected after reading the source of Ratis 3.3.1.

- Ratis's own rule ignores a voter with an empty log when the candidate knows of a commit. It does nothing for old disks.
- Copying a peer's directory before starting races with log truncation and snapshots, and does not restore a lost vote.
- Withholding votes until the log is repaired deadlocks when all three start, since repair needs a leader.
- Chosen: read both peers' term and log end, and filter Raft messages as if the disk held their maximum. With three
  members, a leader with a majority of its own also means that both peers are up, so that case has no separate path.

The filter needs control of Raft's messages, so they travel over `transport`, which also supplies the token and TLS.

## What Ratis does and does not do

- It fsyncs log entries before it acknowledges them, and a leader commits no further than its own flushed index.
- It does not fsync a received snapshot, so the state machine does that before the snapshot replaces the log.
- It keeps a follower's match index when the follower loses entries, so the transport resets it.
- It shuts a server down after a 60 s pause, and bars a leader that lost its majority from elections for 10 s. Both
  settings are changed.
- Its handling of failed writes and of directories is in [library assumptions](library-assumptions.md).

## What failed

- **Entries of 16 MiB.** One such write did not commit in 60 s, and leaders kept losing their term: the appender sends no
  heartbeat while an entry is in transit. Entries are now at most 256 KiB, and a larger value is stored as
  content-addressed chunks followed by one write-once entry. A 16 MiB verdict is published in a test.
- **A resumed leader stalled for 5 s.** Killing its successor then cost 5.4 to 5.9 s in 6 of 25 trials, against about 1 s
  otherwise. The first guesses were our own 5 s request timeout and the client's backoff. The log showed Ratis's step-down
  timing out: it holds the server's monitor while it awaits the appender, which needs that monitor to report a higher
  term. The transport now reports the term itself. Side by side, the old code stalled in 2 of 5 trials and the new in none.

## Elections on slow disks

With the disks capped at 40 IOPS and the members paused for 2 s, no leader was elected until the cap was lifted, and nothing was logged. A
vote costs three fsyncs on each side, and took 0.5 to 1.4 s against a timeout of 0.3 to 0.8 s. `RegistryFaultTest` reproduces
it by delaying every call for 1 s: no write succeeded in 60 s.

- A longer fixed timeout slows every failover, and only moves the limit. Not built.
- Doubling the timeout whenever there is no leader would also slow the first election after an ordinary outage. Not built.
- Restarting Ratis with other settings needs both peers for the guard, and one may be down. Not built.
- Chosen: double it when a reply arrives late while there is no leader. Ratis has no setter, so two of its fields are set by
  reflection. On the capped machines it rose to 1.2 to 3.2 s on two members and twice that on the third, and a leader was
  elected within 7 s. Both runs in progress finished under the cap.

Ratis 3.3.1 has no supported way: `DivisionPropertiesImpl` copies both timeouts into final fields, and only those of the first election are read from
the settings again. Long fixed timeouts with our own calls of `startLeaderElection` would replace its failure detector with a new one. The reflection stays,
and that test fails if an upgrade breaks it.

## Start-up

From spawning three JVMs (C1 only, no application class archive) to the first write took 2.7 to 3.0 s at a load average
of 63 on 32 cores, and 5.5 to 8.8 s pinned to two shared cores. In one trace, 1.0 s passed before Ratis started, Ratis took
0.5 s, and 0.4 s was a second election timeout after the guard refused the first vote request. A vote request now waits
for the guard instead. Its gain is not established: at a load average of 265 the medians were 12.8 s before and 12.0 s
after, within the noise.

## Timeouts under CPU starvation

Three members and 32 writers shared one JVM, over mutual TLS, at a load average above 200. In one trial, 32 of 6,000
writes failed with a client timeout of 30 s; the exceptions were not recorded. In a second, none of 13,500 failed, but six
terms passed without a leader within 18 s. The suspected cause, not confirmed, is that each attempt that times out closes
its connection, and the new TLS handshakes delay the votes. That JVM had 93, 90 and 90 threads and 68, 63 and 84 MiB of
live heap after each 4,500 writes of 2 kB.

The handshake guess was then tested, and its remedy failed. Three member processes with TLS, a client with 32 writers and
some busy loops shared one core for 60 s, starting cold. The changed client left a timed-out attempt's connection open. Four
trials each, side by side on one virtual machine; the changed client's build was also about 10 minutes newer.

| Busy loops | Closing: writes | Closing: failures | Keeping: writes | Keeping: failures |
|---|---|---|---|---|
| 2 | 4,034 to 5,744 | 0 | 314 to 4,036 | 0 |
| 6 | 167 to 984 | 0 to 24 | 71 to 101 | 24 to 33 |
| 10 | 54 to 182 | 27 to 32 | 22 to 96 | 20 to 53 |

The change was dropped. With 40 busy loops neither client completed a write. The failures are timeouts with an unknown
outcome, which a lab's coordinator handles by taking a new epoch.

### Concurrent handshakes

`StarvationBenchmark 10` under `taskset` repeats that set-up with 10 busy loops and a 20 s timeout. Calls overran that
timeout by up to 22 s, and Vert.x reported a blocked event loop. Each of the 32 writers opens its own connections, so the
likely cause is handshakes that all time out together and then start again. Limiting them ended the collapse, and nothing
else did. Each trial had one core of a shared machine at a load average of about 100 to 170.

| Client | Trials | Writes | Timeouts |
|---|---|---|---|
| Before | 3 | 0 | 64 to 96 |
| A: a refusal keeps its connection | 3 | 0 | 64 to 96 |
| B: a slow attempt stays open while the other members are polled, with backoff | 3 | 0 | 96 |
| A and B | 3 | 0 | 96 |
| C: at most 4 concurrent commands | 3 | 427 to 918 | 0, 0, 15 |
| **A and C, chosen** | 3 | 575 to 919 | 0 |
| B and C | 3 | 0 to 45 | 67 to 96 |
| A, B and C | 8 | 95 to 917 | 0 in six; 30, 36 |
| The same with a limit of 2 | 3 | 32 to 387 | 0, 0, 76 |
| The same with a limit of 8 | 3 | 0 to 1,094 | 0, 0, 96 |
| A, B and C, with an election timeout of 1 to 2.5 s | 4 | 426 to 881 | 0 |

A was the first guess, since every "not the leader" cost a handshake, and B the second, since every slow command was
appended twice. B did not shorten a failover either, and was removed.

The limit moves the point of collapse and does not remove it. At a load average above 200 the chosen client got 42% to 56%
of its core, and made 0 to 200 writes with 21 to 96 timeouts in 3 to 17 terms (6 trials; 3 more, without a measured share,
made 0 to 9 writes). With 20 busy loops it made none. An election timeout of 1 to 2.5 s kept the terms at 1 or 2, but still
had 35 to 84 timeouts in the four trials with less than 65% of the core. It would slow every failover, and was not adopted.
