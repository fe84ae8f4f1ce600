# Storing the schedule, and versioning the rules

## Problem

The judge drew the plan again from the seed. One new catalog line shifts every later step, fault and scenario id, so a stored
pass became `runner_blocked`. `verify` compared `verdict.json` byte for byte, so a reworded message also made every stored
directory unverifiable, and a lab had no way to ask what new rules make of an old pass.

## What is stored

The draws were the obvious part. A search for everything that the judge reads from `Plan` found more: the payloads, `certifying`,
and the thresholds. The stall threshold matters most, because the judge treats the absence of a stall record as proof that no
stall was that long.

I first left the gated steps out, as a pure function of the schedule. Within the hour another change gated the raced steps and
made a checker read the set. They are stored now. Payloads are stored as the four settings of their function, so their size does not
grow with the steps.

| Encoding | 50,000 workflows | 500,000 workflows |
|---|---|---|
| One JSON object a workflow, as `plan` prints | 6.8 MB | 65 MB |
| Workflows by column (chosen) | 0.83 MB | 4.6 MB |

A binary file was not built: the columns already cost no more than the planner did.

`explain` on a bundle with empty streams, which isolates the plan. Seconds, median and range of 5 alternating runs, on 32 cores
with a load average of 42 to 48:

| Harness, format | 50,000 workflows | 500,000 workflows |
|---|---|---|
| 0.1.0, format 1 | 0.82 (0.80-1.06) | 1.45 (1.25-1.61) |
| 0.2.0, format 2 | 0.78 (0.77-1.10) | 1.23 (0.90-1.51) |
| 0.2.0, format 1 | 1.13 (0.99-1.25) | 3.13 (2.69-3.51) |

The last row pays for encoding the 65 MB form, to check the old `scheduleDigest`. It overlaps the hashing of the streams.
One pair of `bench judge` runs, under a load of 52 to 67, gave 1.20 s before and 1.31 s after at 2,000,000 steps, and 2.83 s and 3.26 s
at 20,000,000. The AOT cache was trained on format 1 in all of these.

## The migration

Format 1 needs the old draws. The options were a frozen copy of the whole planner, about 600 lines, or a copy of only the catalog and
its scheduler, with the rest shared behind nine golden digests from the release. I chose the second. The golden test fired on its
first run: a host with one executor had just been given a race. The migration undoes that in five lines. When the shared builder is
replaced, move it into the package. Nothing is converted on disk, because the signature covers the old files.

## Mixed versions in a lab

| Option | Result |
|---|---|
| Keep only the digest in the registry | A successor with another planner can refuse, but can then neither judge nor finish the run |
| Keep the schedule in the registry | Every run's 0.8 MB stays in the replicated state for ever |
| Send it to the agents | An agent of another version would run scenarios whose scripts differ, unnoticed |
| Archive it until the run ends; agents draw their own and compare digests (chosen) | Any successor judges against it, and a duplicate in an interrupted run still fails |

Archives are named by content and deletions are permanent, so two runs with one seed must not share one. The zip entry is named
after the run. A queued run that the new planner refuses would have been retried for ever while holding its agents, so it is cancelled.

## Older rules

Without the old judge, an older verdict cannot be reproduced. `verify` checks what no rule can change, and prints today's result
beside it. The fixture `0.1.0-pass` is a real wrong pass, of an engine that reruns completed workflows after a restart; today it fails.
A `not-judged` verdict was recognized by its summary. It is now recognized by the reason of every row, which needs no new field.
