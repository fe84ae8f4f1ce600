# From the seal to the verdict

## Problem

The target is 2 s for 2,000,000 effects. A real run of that size (16 hosts, one lane, 381 MiB of evidence) on an 8-core
virtual machine spent 10.8 s between the seal and publication, on the export and a cold judge. A million repeats took 20 s.

The bound is one SHA-256 pass and one decode of 400 MB. At an assumed 1.5 GB/s and 0.5 µs a record, that is about 1.3
core-seconds, so 0.2 s on 8 cores. What follows reaches about six times that when warm, and about 25 times when cold.

## Changes

`bench judge` on the same machine, without an AOT cache. The versions ran alternately, three times each. Each row adds to
the one above, and gives seconds as median (range).

| Change | Cold | Warm | 1,000,000 classified repeats, warm |
|---|---|---|---|
| None | 4.2 (3.4-5.4) | 1.8 (1.7-2.3) | 19.8 (19.1-20.2) |
| Segments: verified once, decoded in parallel, skipped by step | 4.2 (3.8-5.1) | 1.3 (1.3-1.5) | 17.6 (17.2-20.2) |
| Steps assembled and classified in parallel | 4.2 (3.9-5.4) | 1.5 (1.4-1.5) | 7.6 (7.5-11.5) |
| Shared ids found by radix partition instead of a sort | 4.8 (4.4-5.6) | 1.3 (1.1-1.3) | 11.1 (9.4-11.3) |
| Counts derived in parallel, batches of 250,000 records | 5.1 (4.6-5.7) | 1.1 (1.1-1.2) | 9.7 (9.4-10.1) |

The last two rows gain little when warm, and their medians are worse in the other columns, with overlapping ranges. They
stay because the warm judge is the one that follows the seal, and because smaller batches leave more of the heap free. The
checkers still run on one thread: one of them reads tallies of earlier steps, so the order matters.

## The cold judge did not get faster

The guess was that parallel decoding would shorten a cold judge too. It did not. On 32 loaded cores, two judgments and a report
took 110 s of processor time with the default pool and 35 s with three workers. The likely cause is contention on the profiling
counters of code that C2 has not compiled yet; that was not confirmed. Single runs of `verify` with C1 only, C2 only or the
parallel collector took 4.4 to 4.9 s against 5.0 s, and 3.7 s with 12 compiler threads. No flag was adopted, since those
runs had an AOT cache that pinned hot methods to C1.

So the cold work moved ahead of the seal. In the quiet window the coordinator exports what the streams hold, and judges that
copy once to have the judge compiled. After the seal it appends the tails, and judges the files from scratch against the
seals. Keeping the first judgment's state would be faster, but the verdict would then not be computed as `verify` computes it.

With this and all but the last row, the real run took 1.8 s instead of 10.8 s (one run each). The prefetch and the warm-up were
later [timed alone](#each-change-alone).

## `explain` first missed its 1 s

One traced run with that AOT cache spent 0.56 s on the JVM and the command line, 0.28 s on the bundle's index and the plan,
0.69 s on the hash chains and 0.58 s on the scan. The guess was that 1 s needs a step index in the bundle and a hash tree, so
that one step's records can be verified without the rest. [That was wrong](#explain-in-075-s).

## Start-up changes and compiler flags

Three changes aimed at start-up: picocli registers only the named subcommand, the AOT training runs `explain` and `verify`,
and `explain` hashes the streams while it creates the plan. Both commands ran through the launcher with `-Xmx2g`, alternately,
on one generated bundle of 2,000,000 effects on an 8-core virtual machine. Seconds are median (range) of three runs, or of
eight for `explain` in the first two rows. Each row of flags adds to the second row alone.

| Change | `explain` | `verify` | `verify`, user CPU time |
|---|---|---|---|
| None | 2.2 (2.0-2.6) | 5.0 (3.8-5.3) | 27 |
| The three start-up changes | 2.2 (1.8-2.8) | 4.4 (3.7-5.1) | 24 |
| C1 only | 2.0 (1.7-2.0) | 3.9 (2.9-4.1) | 15 |
| Parallel collector | 2.1 (2.0-2.5) | 5.0 (4.6-6.1) | 27 |
| Both, and transparent huge pages | 2.2 (2.1-2.5) | 4.1 (3.6-4.2) | 14 |

The start-up changes have no gain above the noise. The first three pairs suggested 0.3 s for `explain`, and the next five did
not confirm it. An attempt to time each change alone, by replacing classes in the jar, was discarded: two of its three AOT
caches had about half the normal size. On an idle machine, two of the changes [did show a gain](#each-change-alone).

C1 only shortened `verify` in every pair, by 0.5 to 1.0 s, so the launcher first selected it for that command. In the same pairs
it gained nothing for `explain`. It has a cost: with 1,000,000 classified repeats, `verify` took 30 s instead of 17 s (one
run each). On an idle 32-core machine, in three alternating pairs, `verify` took 2.5 to 2.6 s with C1 only and
3.9 to 4.2 s without. The default already meets the 5 s target there, so the flag was removed: it saved 1.4 s on a clean run and
cost 13 s on the kind of run that a team disputes.

## `explain` in 0.75 s

Figures from here on are from an idle 32-core virtual machine, through the launcher unless stated. The versions ran
alternately, and seconds are median (range) of three runs. "Real" is the 400 MB bundle of a full run of the reference engine.

A quick run's bundle took 1.28 s and a full run's 1.79 s, so an index could not have reached the target: most of the time was
start-up. The rest used 17 s of processor time for work whose bound is under 1 s: three reads, one SHA-256 pass and the headers
of 2,200,000 records. Profiles and class loading logs showed these causes:

- A JVM loads every class of its AOT cache before `main`. The shared cache had 10,300, and the offline commands need 3,800.
- picocli's classes have the Java 5 format, which the cache cannot hold. Finding them opened every jar before picocli's, and
  picocli's search for Groovy opened the others.
- Every batch was copied to be hashed, and the JSON of every workflow and claim event was parsed and then discarded.
- Only C2 has the SHA-256 and CRC-32C intrinsics, and code that waits for C2 updates profile counters that all threads share.
  The same scan used 11.8 s of processor time with 31 workers, and 3.7 s with 3.

| Bundle | Before | After |
|---|---|---|
| Quick run | 1.28 (1.23-1.30) | 0.58 (0.57-0.60) |
| Real, a load step | 1.79 (1.70-1.87) | 0.75 (0.71-0.79) |
| Real, a raced step | 1.70 (1.67-1.87) | 0.79 (0.71-0.83) |
| Real, pinned to 8 cores | 1.69 (1.67-2.03) | 0.78 (0.76-0.90) |
| 20,000,000 generated effects, pinned to 8 cores | 3.67 (3.25-3.72) | 2.12 (1.86-2.16) |

Each change was then removed alone, on the real bundle. The first six rows omit the launcher's 0.07 s.

| Variant | Seconds | Processor seconds |
|---|---|---|
| All changes | 0.68 (0.66-0.78) | 5.2 |
| No compiler directives, which keep C2 to the callers of the two intrinsics | 0.90 (0.87-0.91) | 8.8 |
| C1 only instead of the directives | 0.75 (0.71-0.88) | 7.3 |
| The shared AOT cache | 0.81 (0.75-0.81) | 5.2 |
| picocli searches for Groovy | 0.69 (0.66-0.83) | 4.9 |
| Reflection through method handles | 0.71 (0.66-0.76) | 4.7 |
| No initialization of JSON and hashing beside picocli's, against 0.75 | 0.90 (0.86-0.93) | 7.3 |

- C1 only is the simpler flag, but hashes without the intrinsic. On 8 cores it took 1.29 s (1.09-1.30) against 0.78 s.
- The Groovy and reflection properties are within the noise here. The reflection one saved 0.1 s (0.76 s to 0.65 s on a small
  bundle) before the parallel initialization.
- The new decoder has no switch. The time above that for a small bundle fell from 0.45 s to 0.26 s with it, before any flag.
- Fewer workers (3, 7 or 15), a lower compile threshold for SHA-256, huge pages and a smaller heap gained nothing. Starting all
  compiler threads at once cost 0.2 s.
- The JVM announces a directives file, and the only flag that stops it also hides why a JVM cannot start. A comment on the file's
  first line was such a cause, so a system test now runs the offline commands through the launcher.

The format is unchanged, and `explain` still hashes every byte of the bundle.

## The cold judge, and a million repeats

In a cold judge on 32 cores, half of the workers' samples were in the loops over the step table that find shared ids and select
steps. They read atomic arrays, whose accessors are chains of profiled calls until C2 inlines them. The table is now plain arrays
that are only written atomically, and steps are selected on one thread.

With a million repeats, the judging thread spent 40% of its samples in the checkers, most of it on hashing ids and on deriving one
constant from the plan, and the workers waited meanwhile. Ids are now collected by the workers, and the next batch and chunk are
prepared while the checkers run. That holds a second batch, about 100 MB. This table includes the decoder
and the start-up changes; the next section separates them.

| Measure | Before | After |
|---|---|---|
| Judge, cold | 3.17 (2.97-3.30) | 2.27 (2.03-2.33) |
| Judge, warm | 0.95 (0.71-0.96) | 0.73 (0.68-0.76) |
| Report | 0.53 (0.46-0.56) | 0.44 (0.35-0.48) |
| `verify`, real | 4.06 (4.06-4.28) | 2.76 (2.68-3.02) |
| `verify`, 1,000,000 classified repeats, 2 GiB heap | 9.03 (8.87-9.05) | 5.10 (4.99-5.11) |
| `verify`, 20,000,000 effects of one agent in 128 streams, 2 GiB heap, pinned to 8 cores | 8.74 (8.74-9.37) | 7.29 (7.21-7.93) |

The ranges of the warm judge and the report overlap. With the default heap, huge pages alone took the million repeats from
5.66 s (5.51-6.21) to 4.89 s (4.87-5.33), so the launcher sets them for `verify`. Seven workers halved the processor time and did
not shorten it. The parallel collector and a small young generation gained nothing. Replaying the profiles of an AOT training run
with C2 showed no gain in processor time, in two runs on a busy machine. The cold judge still takes three times as long as the warm one.

## Each change alone

Each change was undone alone on `20fc6ea`, by a temporary switch or by reverting its files and rebuilding the AOT caches. The variants
ran in random order on an idle 32-core machine.

**Before the seal.** [Three rounds of full runs](run-speed.md#undoing-one-change-at-a-time), in seconds from `logs/publication.json`.
The warm-up needs the prefetched evidence, so the last row undoes both.

| Undone | Export | Judge | Seal to published verdict |
|---|---|---|---|
| Nothing | 0.06, 0.08, 0.06 | 0.60, 0.70, 0.58 | 0.72, 0.85, 0.70 |
| The warm-up | 0.08, 0.07, 0.06 | 1.88, 1.76, 1.98 | 2.05, 1.91, 2.13 |
| The warm-up and the prefetch | 0.88, 0.94, 0.97 | 1.82, 1.71, 1.79 | 2.78, 2.72, 2.85 |

The prefetch saves 0.9 s and the warm-up 1.3 s. Without the warm-up, two of three runs miss the 2 s target.

**The judge.** `verify` with a 2 GiB heap, on two bundles from `bench judge`: its default, and `--duplicates 1000000 --effectively-once`.
Every run reproduced the signed verdict. Seconds are median (range) of six runs, and processor seconds are medians.

| Undone | Default | Processor s | 1,000,000 repeats | Processor s |
|---|---|---|---|---|
| Nothing | 2.90 (2.73-3.18) | 38 | 5.28 (5.11-20.23) | 72 |
| The decoder, which verifies in place and skips events unparsed | 3.23 (2.71-3.46) | 45 | 5.43 (5.22-5.80) | 75 |
| Plain arrays in the step table, and selection on one thread | 3.35 (3.04-3.76) | 48 | 5.80 (5.52-6.32) | 81 |
| Workers collect the ids | 2.82 (2.66-3.21) | 37 | 6.28 (5.12-14.00) | 69 |
| The next batch loads while the checkers run | 2.88 (2.63-3.16) | 37 | 5.66 (5.35-6.23) | 70 |
| The next chunk is classified while they run | 2.89 (2.69-3.02) | 37 | 5.81 (5.04-6.31) | 71 |
| No resend analysis for attempts within the horizon | 2.84 (2.53-3.31) | 37 | 5.92 (5.43-6.21) | 70 |
| The stall threshold is derived only for a step with a hold | 2.92 (2.75-3.04) | 38 | 5.46 (5.27-5.83) | 69 |
| Loops instead of streams in the classifier, and cheaper record comparison and dispatch | 3.02 (2.86-4.41) | 40 | 5.46 (5.21-6.28) | 75 |

The runs of 20 s and 14 s were in the machine's first round, and are unexplained. The next slowest of those rows took 5.73 and 6.58 s.

Plain arrays save about 0.5 s on both bundles, and the decoder 0.3 s on the first. With a million repeats, the ids save 1.0 s, the
horizon check 0.6 s, and the two overlaps 0.4 and 0.5 s. The ranges overlap, so these are estimates. The last two rows have no
measurable gain.

**`explain`,** on the first bundle, twelve runs each, all with the same output.

| Undone | Seconds | Processor s | Gain, s |
|---|---|---|---|
| Nothing | 0.76 (0.72-0.87) | 7 | |
| The decoder | 1.06 (0.96-2.21) | 12 | 0.30 |
| picocli registers only the named subcommand | 0.96 (0.85-1.04) | 7 | 0.20 |
| Streams are hashed while the plan is created | 0.88 (0.79-1.62) | 7 | 0.12 |

The third start-up change, training the shared AOT cache on these commands, was replaced by their [own cache](#explain-in-075-s).

## After the search for losses

Version 0.2.0 took 10.1 and 11.7 s for a million repeats on a busy machine, and 37 s for one real `effectively-once` run of 20,000,000 effects. Three things changed:

- An unjustified step ran five searches, and each rebuilt its ownerships. It now runs two, or builds its ownerships once if nothing touched its executors.
- Gated steps had a pass of their own. The first pass now keeps their records, with the sample for detection power.
- A host's waits were streamed from a view of a `TreeMap`, which counts the view first, so each query walked all later waits of that host.
  Generated evidence has no waits, so the gain of this change was not measured.

The changes were not timed alone. Warm seconds, median (range) of three
alternating runs on an idle 32-core virtual machine, whose processors waited 1 to 9 s for the hypervisor in each run of about 600 processor seconds:

| `bench judge --effectively-once` | 0.1.0 (`20fc6ea`) | Now |
|---|---|---|
| 20,000,000 effects, 10,000 repeats | 3.9 (3.7-4.1) | 4.5 (4.0-4.6) |
| 2,000,000 steps, 1,000,000 repeats | 3.0 (2.9-3.1) | 4.5 (4.2-4.8) |

So the judge is still 16% and 53% slower than 0.1.0. The real run of 20,000,000 effects was not repeated.

## Work on the judging thread

Profiles showed three serial walks over every planned step, about 5% of all samples at 20,000,000 effects. The undelivered steps are now found once, in
parallel. The classifier uses loops where it built several streams for each execution. The cells are judged from the records of the first pass, where
they had a pass of their own.

These are processor seconds of a warm judge with four threads, in three alternating runs. The machine had 32 cores and a load above 100, so wall times
mean nothing, and most ranges overlap.

| Evidence | 0.1.0 (`20fc6ea`) | Before | After | Main change |
|---|---|---|---|---|
| 20,000,000 effects, 10,000 repeats | 38.9, 45.8, 48.1 | 44.8, 46.2, 51.6 | 42.2, 36.2, 55.1 | Undelivered steps |
| 2,000,000 steps, 1,000,000 repeats | 29.8, 23.8, 32.9 | 37.4, 35.5, 41.1 | 35.6, 41.7, 31.2 | Loops |
| db-scheduler, 2,088 experiments | | 7.0, 7.6, 9.1 | 6.4, 7.7, 5.6 | One pass |

So the first row cannot be told from 0.1.0, and a million repeats still cost about 20% more. No gain is proven above the noise.
