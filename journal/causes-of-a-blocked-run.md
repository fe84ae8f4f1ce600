# Telling a team why its run is blocked

## The problem

A `blocked` certification of DBOS advised bounding the engine's retries, although the harness had left a host stopped. It quoted a stack trace of that host's
previous process, and its summary omitted a second, unrelated cause. It did not say whether a duplicate had been found.

For pg-boss 12.34.0, the likely cause was "one lost execution was replaced more than once". The defect is that an expired worker fails its successor's job, and that write was not in the report.

## What was wrong

| Symptom | Cause | Change |
|---|---|---|
| The advice on retries | `never-quiet` stood for four conditions: still sending, a host down or hung, an unfinished closing workflow, and a process of a cell that did not restart | Three reasons with the same status: `never-quiet`, `engine-unresponsive` and `process-failed`. The finding names the condition |
| The engine was blamed for the stopped host | The supervisor waited for the old process to become ready, and reported a missed `startTimeout` | A process that has outlived the harness's signal is a failure of the harness |
| The stack trace | All incarnations of a host append to one log | The excerpt begins at the offset at which the failed incarnation started |
| The missing cause | The summary took the first reason of the first row | It names every cause |
| The missing write | A request was recorded only if its transaction named the workflow. pg-boss addresses a job by its id, which is the step's `logicalId` | A logical id counts too |

## Listing the causes

| Option | Result |
|---|---|
| One paragraph for each requirement's first reason | What the terminal had. A second reason in one row was invisible |
| Every reason that any finding has | A host with a wrong class name gave 6 reasons, and an engine that delivers nothing gave 8. Each has one cause |
| Those reasons, with the ones that only say that something is missing folded under an earlier one | Chosen. The wrong class name gives one cause with 5 consequences, and a missing claim entry one with 2 |

A reason folds only under one that precedes it, so the first cause always decides the outcome. `experiment-not-landed` folds only under an end of the whole run: beside DBOS's stopped host it was a cause of its own.

The diagnosis is a function of the verdict's rows. It is written to `verdict.json`, but never read from it, so the verdicts of earlier releases get one too, and no fixture changed. Storing it as a judged field would have made
each change of advice a change of the rules.

"No duplicate was found" would be false if damaged evidence or an exceeded limit had voided the finding of a repeat, or if reused execution ids hid one. Those runs say that they do not show it.

**A wrong guess.** `undetermined-repeat` was first attributed to the engine, as its status suggests. A replay of pg-boss at a load average above 500 then waited 13 s for PostgreSQL and got that reason.
It is now "not determined", and so is any blocking reason in rows that the harness's own failure has blocked too.

## The request in the diagram

The harness does not parse requests, so it selects by sender and time: the last two before each execution's start, the owners' last three in between, and the last two before the later effect. Drawing all of them was not tried, since a workflow has up to 64.

The first selection omitted the last group. `no-fencing` then showed both claims but not the unfenced commit, which is the request that matters.

A displaced owner's write is the likely cause if the store did not reject it, it lies between the successor's start and the repeat's claim, and the successor's own claim had no request of its shape. Two rescuers that race have both claimed before
that write, so they keep their diagnosis. A logical id is known only from the step's first attempt. In the replay, the write followed that attempt by 5 ms, and nothing orders the two, so the transcript also searches its last 256 KiB of messages.

The replay now shows `WITH deleted_jobs AS ( DELETE FROM pgboss.job_common ...` from the expired owner. It also marks that owner's `INSERT` of the next job, which is harmless: the harness cannot tell the two apart.

On a busy machine, 20 columns of slow replies preceded a race's first claim. They are now drawn only if the finding cites them.

## The single certificate

It was tried on a lab: two runs were submitted, and each `certificate.signed` (8.7 and 8.6 kB) was downloaded alone. Another key, an altered character, the signature of the other run, a truncated signature and an empty file were all refused.

By the code and its test, a run that did not pass printed "Verified" and exited 0, as `verify` does for a directory. A customer's `verify && deploy` would have accepted it. It now begins with `NOT CERTIFIED` and exits 2, as does a pass that does not certify.
No certifying run was made for this, so `CERTIFIED` is shown only by `OfflineCommandsTest`.
