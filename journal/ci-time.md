# The time and reliability of CI, and the size of a build

## Problem

`.ci/run` took 18 minutes on 32 idle cores, against a budget of 15. A timestamped run showed where. All figures here are
single runs on 32 cores that other work shared, so they show direction only. The two complete runs are not equally
loaded, and the later one is the busier.

| | Before | After |
|---|---|---|
| Load average, where sampled | 25 to 90 | 80 to 350 |
| Installed by the run | Chromium, Temporal, linters, the project's Maven artifacts | Temporal, linters, all Maven artifacts |
| Until the first system test | 8:05 | 1:43 |
| System tests | 118 in 11:06 | 129 in 9:54 |
| Total | 19:11 | 11:39 |
| Processor time | 171 min | 179 min |

That processor time is 5.6 minutes of 32 cores, and the longest test takes 4 to 5 minutes after a build of 1 minute.
So about 7 minutes is the limit of any schedule. With four more variants and the tools already installed, a later run took 9:55,
and shared the machine for its first half.

## Changes

| Change | Its own gain |
|---|---|
| The unit suite runs beside the system suite, in its own build directory | 5:16 of linting, unit tests and repeated packaging left the critical path |
| One Maven run builds all adapters, during the installations | 47 s left the critical path |
| 12 concurrent system tests instead of 8 | Not measured alone. The tests' times summed to 4,851 s, which gives bounds of 404 s and 606 s |
| A test class for each long adapter run | All three start at once. Before, they waited behind another run of their class, one of them for 79 s |
| A code cache of 240 MB for Maven | A lint build takes 211 s of processor time instead of 258 s |
| Up to four JVMs for a module's unit tests | The module `agent` takes 40 s instead of 87 s |

**Wrong guesses.** C2 looked worthwhile for Error Prone, but it used 348 s of processor time for the same wall time as C1
with the larger code cache. The unit suite looked too short to matter, but its modules form a chain, and at a load
average above 200 it had not finished after 14 minutes. It now starts before the build, and uses several JVMs.

**Not tried.** 16 concurrent system tests would match the two cores that `quick` needs, but would leave nothing for the
unit suite. For the same reason, a machine with 2 cores still runs one test at a time.

**A failure under load.** At a load average of about 260, the lab fixture's lease of 2 s lapsed, and the coordinator
correctly answered 503. The page test, which injects no coordinator fault and allows no such message in the console, now
uses the default of 10 s.

## Tests that failed by chance

One failure in CI led to running `.ci/run` repeatedly in fresh clones, beside repeats of single tests, at mean load averages of 130 to 190.
The first two runs both failed. Tools and Maven artifacts were already installed.

| Failure | Seen | Cause | Fix |
|---|---|---|---|
| db-scheduler with default polling, `blocked` | 3 of 18 runs | The judge had no rule for a [displaced owner](repeat-classification.md#a-displaced-owner-that-runs-a-later-step) | The three bundles now judge to `pass`; 8 of 8 later runs passed |
| Quartz with locking, `blocked` | 2 of 2 | The adapter's [check-in waited for a connection](scheduler-adapters.md#quartz-recovered-a-healthy-node) | None of 28 later runs was blocked |
| Quartz with locking, `fail` | 1 of those 28 | The judge ignored [aged leases in scenarios](repeat-classification.md#scenarios-do-not-begin-on-healthy-hosts) | The bundle now judges to `pass` |
| DBOS's duplicate counted as explained | Once | The judge counted a [stall after the repeat](repeat-classification.md#a-stall-that-followed-its-repeat) | The step is now unjustified |
| db-scheduler on two agents, `scenario-not-staged` | 2 of 3 | The other agent got the takeover in every [spare](scenario-spares.md) | 16 spares; 9 of 9 later runs passed |
| Coordinator leases of 2 s and 10 s lapsed, and an agent stalled for 5 s | Three tests in one run, at a load average of up to 300 | Inferred: the kernel divides processor time among sessions, and all lab daemons shared one with Maven. They waited 7 to 10 s for each second of running, and nodes with their own session 2.5 to 3.5 s | Each tested command gets a session. This was not measured alone, and the later runs had less load |

Reading the code gave three more, none of which was seen to fail: [signals to a reused pid](process-groups.md#pid-reuse), a test's port that was free
during a restart, and these waits.

| Wait | Needed | Allowed before | Allowed now |
|---|---|---|---|
| A staggered leader's completion | Median 68 ms; above 250 ms in 5 of 162 comparable races | 250 ms | Half of `takeoverTimeout`, 750 ms |
| A stale owner's next commit | 61 to 106 ms in 6 runs | 250 ms | The stall threshold, 500 ms |
| A graceful stop before the ack | Confirmed after 0.46 to 1.17 s in 6 runs | Until a retry, 1.1 s | Retries are held too |

**Margins.** Every passing run that was sampled proved 28 of 28 races, against a minimum of 20. It had at least 5 crash, 2 pause and 3 partition hits,
against 1 each. `SlowShardTest` saw 194 and 219 retries, against 64.

**Wrong guesses.** Unit tests with short waits looked like the main risk. None of 4,222 executions failed under load. Of 2,161 more, with the
process stopped for 0.3 s every 1.4 s, one failed, probably because the injector's SIGCONT also resumed a member that the test had paused. The real engines
caused nearly all failures, and a few passing runs of each had hidden that.

**What remains.**

- db-scheduler on two agents staged the stale owner in 10 of 39 tries, not one in two. All 17 tries then fail in about 0.6% of runs.
  Its adapter's dispatch cannot claim a revived execution, so the rival has no advantage.
- `stale-read` shows in one race of `quick`, and Quartz's default locking in two. A stall of several hundred milliseconds there hides them.
- A real engine whose service stalls for a whole lease is still `blocked`.
- The reference engine was once `blocked` as `horizon-exceeded`, which failed `CertificationTest`. It made no progress for 11.8 s with no
  fault active, against a `recoveryDeadline` of 10 s, so the verdict was right. Its hosts and the witness were responsive. The inferred cause
  is the store's fsync: 27 s earlier, a full-size run beside CI had ended and deleted its disks, on ext4 mounted with `discard`.

## Size

RocksDB's default jar has native libraries for 15 platforms. Its `linux64` classifier has the five for 64-bit Linux with
glibc, aarch64 included despite the name, so the reference engine no longer runs on musl. Repacking only x86-64 and
aarch64 would save 20 MB more, but needs another build step.

| | Before | After |
|---|---|---|
| Reference engine's libraries | 92 MB | 35 MB |
| Release archive, in which the two engines' libraries are now hard links | 246 MB | 125 MB |

## First command

In a fresh clone with a filled Maven repository, at a load average of 125, the first quick run took 90 s: 26 s in Maven,
29 s for the harness's AOT cache and 28 s for the run. The engines' two AOT caches end only about 5 s after the harness's
modules, so creating them in parallel outside Maven was not worth a second mechanism.

## With scenarios on cells

Once `quick` ran its scenarios on cells, the suite collapsed. Each of its 12 concurrent runs kept one cell for each of the 32 cores busy, whatever the load.
The agents then stalled, and every stall discarded attempts: one run needed 105 retries and 200 s for 28 experiments. A coordinator took about 80 s to restart, the
registry's unit tests elected no leader, and 28 cells filled a 640 MiB disk. We stopped that run after 17 minutes, with most variants still to come.

A run is now guaranteed six cells, and gets more only from idle processors and free disk space. A variant's run in the suite then took about 50 s with 9 cells
and no retry, and the system tests 18 minutes. The variant matrix also ends each failing run at its expected violation.

The slow restart of the coordinator recurred without the collapse, so that guess was wrong. The 78 s passed before the test started the process. We infer that it was listing
the killed process's descendants, which rescans /proc, and it no longer does that.
